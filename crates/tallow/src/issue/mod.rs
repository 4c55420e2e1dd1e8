//! `tallow issue`. The swap is saved before it is sent and the token before it is printed, so no money is lost to a run that
//! is interrupted, or to a reader that drops the token.

pub mod intent;
pub mod order;
mod unnamed;

use crate::terminal::print;
use crate::treasury_mark::Treasury;
use anyhow::{Context, Result, ensure};
use intent::Attempt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use tallow_cashu::amount::{Typed, figure, show};
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::{Code, KeysetId, StatusRequest};
use tallow_client::{Client, Failure, KeysetInfo, Outcome, Swap, serial};
use tallow_setup::{BankFolder, write_atomically};

const AGAIN: &str = "run the command again with the same id to finish";

/// The folder in `treasury/` that has a file for each token, until it is known to be collected.
const ISSUED: &str = "issued";

#[derive(Clone, Serialize, Deserialize)]
struct Issued {
    /// Seconds since 1970.
    time: u64,
    /// Orders the tokens of one second.
    #[serde(default)]
    nanos: u32,
    unit: String,
    coins: Vec<Coin>,
}

impl Issued {
    fn now(unit: String, coins: Vec<Coin>) -> Self {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Self { time: now.as_secs(), nanos: now.subsec_nanos(), unit, coins }
    }

    fn amount(&self) -> u64 {
        self.coins.iter().map(|coin| coin.amount).sum()
    }

    fn unspent(&self, treasury: &Treasury) -> Result<Vec<Coin>, Failure> {
        let ys = self.coins.iter().map(|coin| serial(&coin.secret)).collect();
        let request = StatusRequest { ys, keyset: self.coins.first().map(|coin| coin.id), receipts: false };
        let states = match treasury.ask(|core| core.client.status(&request)) {
            // A recovery has undone its keyset.
            Err(Failure::Refused(refused)) if refused.is(Code::KeysetUnknown) => vec![None; self.coins.len()],
            states => states?,
        };
        Ok(self.coins.iter().zip(states).filter(|(_, spent)| spent.is_none()).map(|it| it.0.clone()).collect())
    }

    fn into_token(self, treasury: &Treasury) -> Token {
        Token { mint: treasury.url().into(), unit: self.unit, memo: None, coins: self.coins }
    }
}

pub fn parse_amount(text: &str) -> Result<Typed> {
    let amount: Typed = text.parse()?;
    ensure!(!amount.is_zero(), "a token must be worth something");
    Ok(amount)
}

/// Whether no coin of the keyset can be spent any more. The list is the fresher source, but a gateway that is cut off can leave
/// a live keyset out of it.
fn has_expired(client: &Client, id: KeysetId) -> Outcome<bool> {
    client.keysets().and_then(|list| match list.iter().find(|info| info.id == id) {
        Some(info) => Outcome::Cleared(info.expired),
        None => has_unlisted_expired(client, id),
    })
}

fn has_unlisted_expired(client: &Client, id: KeysetId) -> Outcome<bool> {
    #[derive(Deserialize)]
    struct Listed {
        keysets: [KeysetInfo; 1],
    }
    match client.call(&format!("/v1/keys/{id}"), None) {
        Outcome::Refused(refused) if refused.is(Code::KeysetUnknown) => Outcome::Cleared(true),
        // The bank refuses this call for nothing else.
        Outcome::Refused(refused) => Outcome::Unknown(refused.to_string()),
        listed => listed.map(|Listed { keysets: [info] }| info.expired),
    }
}

/// Saves a token until it is known to be collected.
fn keep(((swap, keyset), coins): (Attempt, Vec<Coin>), folder: &BankFolder) -> Result<Issued> {
    let issued = Issued::now(keyset.info.unit, coins);
    write_atomically(&issued_path(folder, &swap)?, &serde_json::to_vec(&issued)?)?;
    Ok(issued)
}

/// Prints again what is unspent of each token that was issued, oldest first, and forgets the tokens that are spent.
pub fn print_uncollected(folder: &BankFolder) -> Result<()> {
    let treasury = Treasury::open(folder)?;
    unnamed::finish_all(&treasury, folder)?;
    let (kept, mut tokens) = (folder.treasury_key_path().with_file_name(ISSUED), Vec::new());
    for entry in kept.exists().then(|| fs::read_dir(&kept)).transpose()?.into_iter().flatten() {
        let path = entry?.path();
        // A write that was interrupted leaves a file without this ending.
        if path.extension().is_some_and(|it| it == "json") {
            tokens.extend(read::<Issued>(&path)?.map(|issued| (issued, path)));
        }
    }
    tokens.sort_by_key(|(issued, _)| (issued.time, issued.nanos));
    for (mut issued, path) in tokens {
        let amount = issued.amount();
        let id = issued.coins.first().with_context(|| format!("{} has no coins", path.display()))?.id;
        issued.coins = issued.unspent(&treasury)?;
        let is_collected = issued.coins.is_empty();
        if !is_collected {
            let (unspent, time) = (issued.amount(), tallow_protocol::format_time(issued.time));
            let what =
                format!("{} of the {} issued at {time}", figure(unspent, &issued.unit), show(amount, &issued.unit));
            if treasury.ask(|core| has_expired(core.client, id))? {
                eprintln!("{what} was not collected, and can now only be redeemed");
            } else {
                eprintln!("{what} is not collected:");
                print(issued.into_token(&treasury))?;
            }
        }
        // Another run of this command may have got there first.
        if is_collected && let Err(error) = fs::remove_file(path) {
            ensure!(error.kind() == ErrorKind::NotFound, error);
        }
    }
    Ok(())
}

/// Runs take turns, so that two for one order do not overwrite each other's record.
fn take_turn(folder: &BankFolder) -> Result<File> {
    let key_path = folder.treasury_key_path();
    let treasury = key_path.parent().context("the treasury's key is in no folder")?;
    let turn = File::open(treasury).with_context(|| format!("cannot open {}", treasury.display()))?;
    if turn.try_lock().is_err() {
        eprintln!("waiting for another `tallow issue` in {}", treasury.display());
        turn.lock()?;
    }
    Ok(turn)
}

/// The name follows from the swap, so a run that is finished twice keeps one file.
fn issued_path(folder: &BankFolder, swap: &Swap) -> Result<PathBuf> {
    let output = swap.outputs.first().context("the saved swap has no output")?;
    Ok(folder.treasury_key_path().with_file_name(ISSUED).join(format!("{}.json", output.message.b)))
}

fn read<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let parsed = match fs::read(path) {
        Ok(bytes) => serde_json::from_slice(&bytes).map(Some).map_err(anyhow::Error::from),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error.into()),
    };
    parsed.with_context(|| format!("cannot read {}", path.display()))
}
