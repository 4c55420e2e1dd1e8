//! `tallow issue --order`: one token for each of the caller's ids, however often it is asked and whichever run dies.
//!
//! The swap has a name that follows from the id alone, and the bank lets only one swap have a name. So the money is made once even by
//! copies of `treasury/`. The swap's secrets follow from the id too, so such a copy repeats it and gets the same token.

use super::{Issued, has_expired, insist, issued_path, read, take_turn};
use crate::terminal::print;
use crate::treasury_mark::Treasury;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use std::path::PathBuf;
use std::process::ExitCode;
use tallow_cashu::amount::{Typed, show};
use tallow_cashu::token::Coin;
use tallow_cashu::{Code, Digest, Hex, Sale, SaleId};
use tallow_client::{Failure, Keyset, Swap};
use tallow_curve::schnorr::SecretKey;
use tallow_setup::{BankFolder, write_atomically};
use tallow_wallet::cli::EXIT_REFUSED;

/// What `treasury/orders/` keeps of an order, for ever.
#[derive(Serialize, Deserialize)]
struct Record {
    amount: u64,
    progress: Progress,
}

#[derive(Serialize, Deserialize)]
enum Progress {
    /// The swap may have been sent.
    Begun(Swap, Keyset),
    Done(Issued),
}

struct Order<'a> {
    folder: &'a BankFolder,
    treasury: Treasury,
    key: SecretKey,
    name: SaleId,
    amount: u64,
    path: PathBuf,
}

/// Prints the order's token, which it makes if no run has.
pub fn run(folder: &BankFolder, id: &str, amount: Typed) -> Result<ExitCode> {
    let unit = folder.plan()?.unit;
    let (amount, treasury, key) = (amount.in_unit(&unit)?, Treasury::open(folder)?, folder.treasury_key()?);
    let turn = take_turn(folder)?;
    let name = Sale::of_treasury(id).name;
    let path = folder.treasury_key_path().with_file_name("orders").join(format!("{name}.json"));
    let order = Order { folder, treasury, key, name, amount, path };
    let issued = match read::<Record>(&order.path)? {
        Some(earlier) if earlier.amount != amount => {
            eprintln!("refused for good: this order is for {}", show(earlier.amount, &unit));
            return Ok(EXIT_REFUSED.into());
        }
        Some(Record { progress: Progress::Done(issued), .. }) => Some(issued),
        Some(Record { progress: Progress::Begun(swap, keyset), .. }) => order.finish(Some((swap, keyset)))?,
        None => order.finish(None)?,
    };
    drop(turn);
    let Some(issued) = issued else {
        eprintln!(
            "refused for good: this order has been issued, and this folder cannot print its token. That was for another \
             amount, under an earlier treasury key, or in a keyset that is now archived"
        );
        return Ok(EXIT_REFUSED.into());
    };
    crate::setup::withdraw_permits(folder);
    print(issued.into_token(&order.treasury)).map(|()| ExitCode::SUCCESS)
}

impl Order<'_> {
    /// `None` if the name belongs to a swap that this folder cannot repeat.
    fn finish(&self, begun: Option<(Swap, Keyset)>) -> Result<Option<Issued>> {
        // The bank never answers a swap of an archived keyset. If that one cleared, it has the name, and no other can.
        if let Some((swap, keyset)) = begun
            && !self.treasury.ask(|core| has_expired(core.client, keyset.info.id))?
            && let Some(issued) = self.repeat(&swap, keyset)?
        {
            return Ok(Some(issued));
        }
        let made = insist(|| {
            let keyset = self.treasury.ask(|core| core.client.active_keyset())?;
            let swap = self.swap_in(&keyset);
            self.save(Progress::Begun(swap.clone(), keyset.clone()))?;
            self.send(&swap, keyset)
        });
        let Some(Failure::Refused(refused)) = made.as_ref().err().and_then(|error| error.downcast_ref()) else {
            return made.map(Some).context("run the same command again to finish");
        };
        let is_taken = refused.is(Code::SaleCollected);
        // A copy may have made it in an earlier keyset. The name is taken, so only that very swap can clear.
        for info in is_taken.then(|| self.treasury.ask(|core| core.client.keysets())).transpose()?.into_iter().flatten()
        {
            let keyset = self.treasury.ask(|core| core.client.keyset(info.clone()))?;
            if let Some(issued) = self.repeat(&self.swap_in(&keyset), keyset)? {
                return Ok(Some(issued));
            }
        }
        // No swap is in doubt, and the id must stay free for its true amount.
        std::fs::remove_file(&self.path)?;
        if is_taken { Ok(None) } else { made.map(Some).context("no money was issued") }
    }

    /// `None` if the swap is refused.
    fn repeat(&self, swap: &Swap, keyset: Keyset) -> Result<Option<Issued>> {
        match self.send(swap, keyset) {
            Err(error) if matches!(error.downcast_ref(), Some(Failure::Refused(_))) => Ok(None),
            sent => sent.map(Some).context("run the same command again to finish"),
        }
    }

    fn send(&self, swap: &Swap, keyset: Keyset) -> Result<Issued> {
        let coins: Vec<Coin> = self.treasury.ask(|core| core.client.swap(swap, &keyset))?;
        let issued = Issued::now(keyset.info.unit, coins);
        write_atomically(&issued_path(self.folder, swap)?, &serde_json::to_vec(&issued)?)?;
        self.save(Progress::Done(issued.clone())).map(|()| issued)
    }

    fn save(&self, progress: Progress) -> Result<()> {
        Ok(write_atomically(&self.path, &serde_json::to_vec(&Record { amount: self.amount, progress })?)?)
    }

    /// Its secrets come from today's treasury key, so a stolen key that has been replaced gives no later token.
    fn swap_in(&self, keyset: &Keyset) -> Swap {
        let id = keyset.info.id;
        let terms = hash(&[b"Tallow_IssueSecrets_v1", &self.name.0, id.as_bytes(), &self.amount.to_be_bytes()]);
        let (seed, mut draws) = (secret_of(&self.key, &terms), 0u64);
        let draw = || {
            draws += 1;
            hash(&[&seed.0, &draws.to_be_bytes()]).0
        };
        Swap { sale: Some(self.name.into()), ..Swap::issue(&self.key, id, self.amount, draw) }
    }
}

/// Signing is deterministic, and nothing else has the key sign for these purposes.
fn secret_of(key: &SecretKey, purpose: &Digest) -> Digest {
    hash(&[&key.sign(&purpose.0)])
}

fn hash(parts: &[&[u8]]) -> Digest {
    Hex(parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize().into())
}
