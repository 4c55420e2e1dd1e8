//! `tallow issue`. The swap is saved before it is sent and the token before it is printed, so no money is lost to a run that
//! is interrupted, or to a reader that drops the token.

mod intent;
pub mod order;

use crate::terminal::print;
use crate::treasury_mark::Treasury;
use anyhow::{Context, Result, ensure};
use intent::{Attempt, Intent, explain};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use tallow_cashu::amount::{Typed, figure, show};
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::{Code, Hex, KeysetId, Sale, StatusRequest};
use tallow_client::{Client, Failure, KeysetInfo, Outcome, Swap, random, serial};
use tallow_setup::{BankFolder, write_atomically};

const AGAIN: &str = "run the same command again to finish";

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

/// Prints a token worth `amount`: the one that an earlier run for that amount left unfinished, or else a new one.
pub fn run(folder: &BankFolder, amount: Typed) -> Result<()> {
    let (amount, treasury) = (amount.in_unit(&folder.plan()?.unit)?, Treasury::open(folder)?);
    let (turn, path) = (take_turn(folder)?, unfinished_path(folder, amount));
    let mut begun = read::<Attempt>(&path)?;
    if let Some((_, keyset)) = &begun {
        if treasury.ask(|core| has_expired(core.client, keyset.info.id))? {
            eprintln!("an earlier run for this amount was left until its keyset expired, so this one makes new money");
            begun = None;
        } else {
            eprintln!("finishing an earlier run for this amount, saved in {}", path.display());
        }
    }
    let name = begun.as_ref().and_then(|(swap, _)| Some(swap.sale.as_ref()?.first));
    let name = name.unwrap_or_else(|| Sale::of_treasury(&Hex::<32>(random()).to_string())).name;
    let intent = Intent { treasury: &treasury, key: folder.treasury_key()?, name, amount };
    // Even after a refusal the swap stays saved, since a gateway may have made that up.
    let made = intent.finish(begun, |attempt| Ok(write_atomically(&path, &serde_json::to_vec(attempt)?)?));
    let made = made.map_err(explain)?.ok_or_else(|| {
        Failure::Unknown(format!(
            "a gateway says that the money is made, but gives none; {AGAIN}, or delete {}",
            path.display()
        ))
    })?;
    let issued = keep(made, folder).context(AGAIN)?;
    crate::setup::withdraw_permits(folder);
    print(issued.into_token(&treasury)).context(AGAIN)?;
    // This comes last, since a run that is ended after it is taken for a finished one.
    fs::remove_file(&path)?;
    // The swap is forgotten, so after any other status the caller would run it again, and make new money.
    if let Err(error) = turn.sync_all() {
        eprintln!("warning: the token is good, but if {} is back after a crash, delete it: {error}", path.display());
    }
    Ok(())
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
        // If its own run could not print it, the next run for that amount must not print it once more. No other token needs a
        // turn, which a reader that has paused would keep from every run.
        let (turn, unfinished) = (take_turn(folder)?, unfinished_path(folder, amount));
        let saved = read::<Attempt>(&unfinished)?.map(|(swap, _)| issued_path(folder, &swap)).transpose()?;
        let turn = (saved.as_ref() == Some(&path)).then_some(turn);
        if !is_collected {
            let (unspent, time) = (issued.amount(), tallow_protocol::format_time(issued.time));
            let what =
                format!("{} of the {} issued at {time}", figure(unspent, &issued.unit), show(amount, &issued.unit));
            if treasury.ask(|core| has_expired(core.client, id))? {
                eprintln!("{what} was not collected, and can no longer be spent");
            } else {
                eprintln!("{what} is not collected:");
                print(issued.into_token(&treasury))?;
            }
        }
        if let Some(turn) = turn {
            fs::remove_file(unfinished)?;
            turn.sync_all()?;
        }
        // Another run of this command may have got there first.
        if is_collected && let Err(error) = fs::remove_file(path) {
            ensure!(error.kind() == ErrorKind::NotFound, error);
        }
    }
    Ok(())
}

/// Runs take turns, or one would mistake another's file for unfinished work and print the same token.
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

fn unfinished_path(folder: &BankFolder, amount: u64) -> PathBuf {
    folder.treasury_key_path().with_file_name(format!("issuing-{amount}.json"))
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
