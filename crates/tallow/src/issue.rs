//! `tallow issue`. The swap is saved before it is sent, so a run that is interrupted loses no money.

use crate::operate::print;
use crate::treasury::client;
use anyhow::{Context, Result};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};
use tallow_cashu::Code;
use tallow_cashu::token::Token;
use tallow_setup::{BankFolder, write_atomically};
use tallow_wallet::{Client, Failure, Keyset, Swap, random};

/// How long a gateway may go on listing a keyset after the bank has moved to a new seed.
const KEYSET_LAG_MAX: Duration = Duration::from_secs(10);

/// Prints a token worth `amount`: the one that an earlier run for that amount left unfinished, or else a new one.
pub fn run(folder: &BankFolder, amount: u64) -> Result<()> {
    let is_inactive = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Failure::Refused(it)) if it.is(Code::KeysetInactive));
    let began = Instant::now();
    loop {
        match attempt(folder, amount) {
            // A refusal is final, so another swap cannot issue the money twice.
            Err(error) if is_inactive(&error) && began.elapsed() < KEYSET_LAG_MAX => {
                std::thread::sleep(KEYSET_LAG_MAX / 100);
            }
            outcome => return outcome,
        }
    }
}

fn attempt(folder: &BankFolder, amount: u64) -> Result<()> {
    let (client, key, key_path) = (client(folder)?, folder.treasury_key()?, folder.treasury_key_path());
    // Runs take turns, or one would mistake another's file for unfinished work and print the same token.
    let turn = File::open(key_path.parent().context("the treasury's key is in no folder")?)?;
    turn.lock()?;
    let path = key_path.with_file_name(format!("issuing-{amount}.json"));
    let saved = match fs::read(&path) {
        Ok(bytes) => {
            eprintln!("finishing an earlier run for this amount, saved in {}", path.display());
            serde_json::from_slice(&bytes).with_context(|| format!("cannot read {}", path.display()))?
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let keyset = client.active_keyset().into_result()?;
            let saved = (Swap::issue(&key, keyset.info.id, amount, random), keyset);
            write_atomically(&path, &serde_json::to_vec(&saved)?)?;
            saved
        }
        Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
    };
    finish(&client, saved, &path)?;
    crate::setup::withdraw_permits(folder);
    Ok(turn.sync_all()?)
}

fn finish(client: &Client, (swap, keyset): (Swap, Keyset), path: &Path) -> Result<()> {
    let again = "run the same command again to finish";
    match client.swap(&swap, &keyset).into_result() {
        Ok(coins) => {
            let token = Token { mint: client.gateways()[0].clone(), unit: keyset.info.unit, memo: None, coins };
            print(token).context(again)?;
            Ok(fs::remove_file(path)?)
        }
        Err(refusal @ Failure::Refused(_)) => {
            fs::remove_file(path)?;
            Err(refusal).context("no money was issued")
        }
        Err(doubt) => Err(doubt).context(again),
    }
}
