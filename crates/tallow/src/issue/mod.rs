//! `tallow issue`. The swap is saved before it is sent and the token before it is printed, so no money is lost to a run that
//! is interrupted, or to a reader that drops the token.

pub mod order;

use crate::terminal::print;
use crate::treasury_mark::Treasury;
use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};
use tallow_cashu::amount::{Typed, figure, show};
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::{Code, KeysetId, StatusRequest};
use tallow_client::{Client, Failure, Keyset, KeysetInfo, Outcome, Swap, random, serial};
use tallow_setup::{BankFolder, write_atomically};

/// How long a gateway may go on listing a keyset after the bank has moved to a new seed.
const KEYSET_LAG_MAX: Duration = Duration::from_secs(10);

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
    insist(|| attempt(&treasury, folder, amount))
}

/// Tries again while a gateway lists a keyset that no longer issues.
fn insist<T>(attempt: impl Fn() -> Result<T>) -> Result<T> {
    let is_inactive = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Failure::Refused(it)) if it.is(Code::KeysetInactive));
    let first_refusal = LazyCell::new(Instant::now);
    loop {
        match attempt() {
            // A refusal is final, so another swap cannot issue the money twice.
            Err(error) if is_inactive(&error) && first_refusal.elapsed() < KEYSET_LAG_MAX => {
                std::thread::sleep(KEYSET_LAG_MAX / 100);
            }
            outcome => return outcome,
        }
    }
}

fn attempt(treasury: &Treasury, folder: &BankFolder, amount: u64) -> Result<()> {
    let (turn, path) = (take_turn(folder)?, unfinished_path(folder, amount));
    let mut saved = read::<(Swap, Keyset)>(&path)?;
    if let Some((_, keyset)) = &saved
        && treasury.ask(|core| has_expired(core.client, keyset.info.id))?
    {
        eprintln!("an earlier run for this amount was left until its keyset expired, so this one makes new money");
        saved = None;
    }
    let saved = match saved {
        Some(saved) => {
            eprintln!("finishing an earlier run for this amount, saved in {}", path.display());
            saved
        }
        None => {
            let keyset = treasury.ask(|core| core.client.active_keyset())?;
            let saved = (Swap::issue(&folder.treasury_key()?, keyset.info.id, amount, random), keyset);
            write_atomically(&path, &serde_json::to_vec(&saved)?)?;
            saved
        }
    };
    finish(treasury, saved, &path, folder)?;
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

/// Forgetting the swap comes last, since a run that is ended after that is taken for a finished one.
fn finish(treasury: &Treasury, (swap, keyset): (Swap, Keyset), path: &Path, folder: &BankFolder) -> Result<()> {
    let again = "run the same command again to finish";
    match treasury.ask(|core| core.client.swap(&swap, &keyset)) {
        Ok(coins) => {
            let issued = Issued::now(keyset.info.unit, coins);
            write_atomically(&issued_path(folder, &swap)?, &serde_json::to_vec(&issued)?).context(again)?;
            crate::setup::withdraw_permits(folder);
            print(issued.into_token(treasury)).context(again)?;
            Ok(fs::remove_file(path)?)
        }
        Err(refusal @ Failure::Refused(_)) => {
            fs::remove_file(path)?;
            Err(refusal).context("no money was issued")
        }
        Err(doubt) => Err(doubt).context(again),
    }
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
        let (amount, ys) = (issued.amount(), issued.coins.iter().map(|coin| serial(&coin.secret)).collect());
        let id = issued.coins.first().with_context(|| format!("{} has no coins", path.display()))?.id;
        let request = StatusRequest { ys, keyset: Some(id), receipts: false };
        let states = match treasury.ask(|core| core.client.status(&request)) {
            // A recovery has undone its keyset.
            Err(Failure::Refused(refused)) if refused.is(Code::KeysetUnknown) => vec![None; issued.coins.len()],
            states => states?,
        };
        issued.coins =
            issued.coins.into_iter().zip(states).filter(|(_, spent)| spent.is_none()).map(|it| it.0).collect();
        let is_collected = issued.coins.is_empty();
        // If its own run could not print it, the next run for that amount must not print it once more. No other token needs a
        // turn, which a reader that has paused would keep from every run.
        let (turn, unfinished) = (take_turn(folder)?, unfinished_path(folder, amount));
        let saved = read::<(Swap, Keyset)>(&unfinished)?.map(|(swap, _)| issued_path(folder, &swap)).transpose()?;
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
