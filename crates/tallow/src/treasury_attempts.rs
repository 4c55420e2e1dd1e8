//! The treasury's own record of redemptions, which has a file for each in `treasury/redeemed/`, for ever.
//!
//! The secrets of new coins are saved before they are sent and are never deleted, so neither a crash nor a gateway's false
//! refusal can lose them. A loss can take the bank's record of a redemption. These files then keep its coins from being paid
//! again, and let it be recorded anew.

use crate::treasury_mark::Treasury;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::token::Coin;
use tallow_cashu::treasury::ExpiredKeyset;
use tallow_cashu::{BlindedMessage, Digest, Hex, KeysetId, Proof, RestoreRequest, StatusRequest, SwapResponse, lock};
use tallow_client::{Answer, Call, Failure, Keyset, Output, Swap, random, serial};
use tallow_setup::{BankFolder, write_atomically};

/// A redemption that may have been sent.
#[derive(Serialize, Deserialize)]
pub struct Attempt {
    pub inputs: Vec<Proof>,
    pub outputs: Vec<BlindedMessage>,
    /// It is absent if the holder brought the outputs.
    pub minting: Option<Minting>,
    /// The bank's answer, once it has cleared. From then on the holder may have been paid.
    pub reply: Option<SwapResponse>,
}

/// The new coins that the treasury makes for the holder of a token.
#[derive(Serialize, Deserialize)]
pub struct Minting {
    /// No other request is shown the new coins.
    pub request: Request,
    pub secrets: Vec<Output>,
    pub keyset: Keyset,
}

/// What a holder has asked for.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// The [`digest`] of all the old token's coins, without their witnesses.
    pub token: Digest,
    /// The operator's id for it.
    pub order: String,
}

/// Names a value by the hash of its JSON.
pub fn digest(value: &impl Serialize) -> Result<Digest> {
    Ok(Hex(Sha256::digest(serde_json::to_vec(value)?).into()))
}

/// What can be spent only once: a secret, and the keyset within which that holds.
pub type CoinName = (Option<KeysetId>, String);

/// One secret under two keysets is two coins, unless it is a lock that names no coin. That is spent once in all.
pub fn name(input: &Proof) -> CoinName {
    let may_have_twins = lock::is_condition(&input.secret) && !lock::is_bound(&input.secret);
    ((!may_have_twins).then_some(input.id), input.secret.clone())
}

/// Those of these coins that are spent, or whose twins are.
pub fn spent_among(treasury: &Treasury, names: &BTreeSet<CoinName>) -> Result<BTreeSet<CoinName>, Failure> {
    let (names, mut spent) = (Vec::from_iter(names), BTreeSet::new());
    for names in names.chunk_by(|one, next| one.0 == next.0).flat_map(|it| it.chunks(ARRAY_ITEMS_MAX)) {
        let ys = names.iter().map(|(_, secret)| serial(secret)).collect();
        let request = StatusRequest { ys, keyset: names[0].0, receipts: false };
        let states = treasury.ask(|core| core.client.status(&request))?;
        spent.extend(names.iter().zip(states).filter(|(_, state)| state.is_some()).map(|(&name, _)| name.clone()));
    }
    Ok(spent)
}

/// A refusal of a read must not pass for a refusal of the coins.
fn as_doubt(failure: Failure) -> Failure {
    Failure::Unknown(failure.to_string())
}

impl Attempt {
    /// What the wanted inputs bought. It is absent unless the attempt has cleared, and each input has an output of its own.
    pub fn part(&self, is_wanted: impl Fn(&Proof, &BlindedMessage) -> bool) -> Option<Self> {
        fn pick<T: Clone>(items: &[T], wanted: &[bool]) -> Vec<T> {
            items.iter().zip(wanted).filter(|(_, is_wanted)| **is_wanted).map(|(item, _)| item.clone()).collect()
        }
        let (Minting { request, secrets, keyset }, reply) = (self.minting.as_ref()?, self.reply.as_ref()?);
        let wanted = Vec::from_iter(self.inputs.iter().zip(&self.outputs).map(|(old, new)| is_wanted(old, new)));
        self.inputs.iter().map(|it| it.amount).eq(self.outputs.iter().map(|it| it.amount)).then(|| Self {
            inputs: pick(&self.inputs, &wanted),
            outputs: pick(&self.outputs, &wanted),
            minting: Some(Minting {
                request: request.clone(),
                secrets: pick(secrets, &wanted),
                keyset: keyset.clone(),
            }),
            reply: Some(SwapResponse { signatures: pick(&reply.signatures, &wanted) }),
        })
    }

    /// The new coins, if it has cleared and the treasury made its outputs.
    pub fn coins(&self) -> Result<Vec<Coin>, Failure> {
        let (Some(minting), Some(reply)) = (&self.minting, &self.reply) else { return Ok(Vec::new()) };
        let coins = Swap::new(Vec::new(), minting.secrets.clone()).finish(&minting.keyset, &reply.signatures);
        coins.map_err(|bad| Failure::Unknown(bad.to_string()))
    }
}

/// The folder of attempts. Runs take turns at it, so that two for one token print the same new one.
pub struct Attempts<'a> {
    treasury: &'a Treasury,
    path: PathBuf,
    _turn: File,
}

fn path_in(folder: &BankFolder) -> PathBuf {
    folder.treasury_key_path().with_file_name("redeemed")
}

fn read(path: &Path) -> Result<Attempt> {
    let attempt = fs::read(path).map_err(anyhow::Error::from).and_then(|it| Ok(serde_json::from_slice(&it)?));
    attempt.with_context(|| format!("cannot read {}", path.display()))
}

impl<'a> Attempts<'a> {
    pub fn open(treasury: &'a Treasury, folder: &BankFolder) -> Result<Self> {
        let path = path_in(folder);
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        File::open(path.parent().context("the treasury's key is in no folder")?)?.sync_all()?;
        let turn = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
        if turn.try_lock().is_err() {
            eprintln!("waiting for another `tallow treasury redeem` in {}", path.display());
            turn.lock()?;
        }
        Ok(Self { treasury, path, _turn: turn })
    }

    /// The saved attempts that pass a test.
    pub fn find(&self, is_wanted: impl Fn(&Attempt) -> bool) -> Result<Vec<Attempt>> {
        self.paths()?.iter().map(|path| read(path)).filter(|it| it.as_ref().map_or(true, &is_wanted)).collect()
    }

    fn paths(&self) -> Result<Vec<PathBuf>> {
        let mut paths = fs::read_dir(&self.path)?.map(|it| Ok(it?.path())).collect::<Result<Vec<_>>>()?;
        // A write that was interrupted leaves a file without this ending.
        paths.retain(|path| path.extension().is_some_and(|it| it == "json"));
        paths.sort();
        Ok(paths)
    }

    pub fn save(&self, attempt: &Attempt) -> Result<()> {
        let name = digest(&(&attempt.inputs, &attempt.outputs))?;
        Ok(write_atomically(&self.path.join(format!("{name}.json")), &serde_json::to_vec(attempt)?)?)
    }

    /// Sends an attempt, and saves its first answer. One that has cleared is sent too, since the bank may have lost it.
    pub fn send(&self, attempt: &mut Attempt) -> Result<(), Failure> {
        match (self.ask(attempt), &attempt.reply) {
            (Err(Failure::Refused(refused)), Some(_)) => {
                if !self.record_lost_part(attempt)? {
                    eprintln!("warning: the bank has lost a redemption, and cannot record it again: {refused}");
                }
                Ok(())
            }
            (answer, Some(_)) => answer.map(drop),
            (answer, None) => {
                attempt.reply = Some(answer?);
                attempt.coins()?;
                let unsaved = |error| Failure::Unknown(format!("it is redeemed, but that cannot be noted: {error:#}"));
                self.save(attempt).map_err(unsaved)
            }
        }
    }

    /// Whether the bank has cleared exactly this redemption. This redeems no coin that is unspent.
    pub fn is_on_record(&self, attempt: &Attempt) -> Result<bool, Failure> {
        let names = BTreeSet::from_iter(attempt.inputs.iter().map(name));
        Ok(!names.is_empty()
            && spent_among(self.treasury, &names).map_err(as_doubt)? == names
            && self.clears(attempt)?)
    }

    /// Sends the part of a refused repeat that the bank lacks, and says whether the bank now has all of it.
    ///
    /// A search cannot tell which coins were sent together, so what it saved may be several redemptions. The bank refuses
    /// them as a whole if it still has one of them.
    fn record_lost_part(&self, attempt: &Attempt) -> Result<bool, Failure> {
        if attempt.minting.is_none() {
            return Ok(false);
        }
        let spent = spent_among(self.treasury, &attempt.inputs.iter().map(name).collect()).map_err(as_doubt)?;
        let call = Call::Restore(RestoreRequest { outputs: attempt.outputs.clone() });
        let signed = match self.treasury.ask(|core| core.client.perform(&call)) {
            Ok(Answer::Restore(reply)) => BTreeSet::from_iter(reply.outputs.iter().map(|it| it.b)),
            Ok(_) | Err(Failure::Refused(_)) => BTreeSet::new(),
            Err(doubt) => return Err(doubt),
        };
        match attempt.part(|input, output| !(spent.contains(&name(input)) && signed.contains(&output.b))) {
            Some(lost) if lost.inputs.len() < attempt.inputs.len() => Ok(lost.inputs.is_empty() || self.clears(&lost)?),
            _ => Ok(false),
        }
    }

    fn clears(&self, attempt: &Attempt) -> Result<bool, Failure> {
        match self.ask(attempt) {
            Err(Failure::Refused(_)) => Ok(false),
            answer => answer.map(|_| true),
        }
    }

    fn ask(&self, Attempt { inputs, outputs, reply, .. }: &Attempt) -> Result<SwapResponse, Failure> {
        self.treasury
            .ask(|core| if reply.is_some() { core.redeem_again(inputs, outputs) } else { core.redeem(inputs, outputs) })
    }

    /// Sends an attempt that has cleared, and fails if any of its coins could then be redeemed again.
    fn repeat(&self, attempt: &mut Attempt, listed: &[KeysetId], expired: &[ExpiredKeyset]) -> Result<()> {
        let is_revoked = |input: &&Proof| expired.iter().any(|it| it.id == input.id && it.revoked);
        let names = BTreeSet::from_iter(attempt.inputs.iter().filter(|it| !is_revoked(it)).map(name));
        let unspent = || Ok::<_, Failure>(&names - &spent_among(self.treasury, &names)?);
        let mut unlisted = attempt.outputs.iter().filter(|output| !listed.contains(&output.id)).peekable();
        // The bank answers no retry whose outputs are archived, and needs none if it has the coins on record.
        if unlisted.peek().is_some() && unspent()?.is_empty() {
            return Ok(());
        }
        if unlisted.any(|output| expired.iter().any(|it| it.id == output.id)) {
            let unspent = unspent()?;
            self.retire(attempt.inputs.iter().filter(|input| unspent.contains(&name(input))).cloned().collect())?;
        } else {
            self.send(attempt)?;
        }
        ensure!(unspent()?.is_empty(), "the bank refuses it, and some of its coins are unspent");
        Ok(())
    }

    /// Redeems coins that were paid for already, for new ones whose secrets nobody keeps. That is the only way to spend them
    /// once the keyset of their true outputs is archived.
    fn retire(&self, inputs: Vec<Proof>) -> Result<(), Failure> {
        let id = self.treasury.ask(|core| core.client.active_keyset())?.info.id;
        let output = |input: &Proof| Output::new(id, input.amount, Hex(random()).to_string(), random()).message;
        let outputs = Vec::from_iter(inputs.iter().map(output));
        self.treasury.ask(|core| core.redeem_again(&inputs, &outputs)).map(drop)
    }
}

/// Sends again each redemption that has cleared and is noted in `treasury/`, if that is here. It fails unless all of their
/// coins are then closed to another redemption.
pub fn repeat_redemptions(folder: &BankFolder) -> Result<()> {
    if !path_in(folder).try_exists()? {
        return Ok(());
    }
    let treasury = Treasury::open(folder)?;
    let attempts = Attempts::open(&treasury, folder)?;
    // In this order, a keyset that had expired and then is not listed is archived.
    let expired = treasury.ask(|core| core.expired_keysets())?;
    let listed = Vec::from_iter(treasury.ask(|core| core.client.keysets())?.iter().map(|it| it.id));
    for path in attempts.paths()? {
        let mut attempt = read(&path)?;
        if attempt.reply.is_some() {
            attempts.repeat(&mut attempt, &listed, &expired).with_context(|| path.display().to_string())?;
        }
    }
    Ok(())
}
