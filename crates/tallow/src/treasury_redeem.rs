//! `tallow treasury redeem`: new coins for ones that expired unspent.
//!
//! The bank judges each redemption, and lets a coin be redeemed once. This command only sorts a token's coins, so that one
//! which cannot be redeemed does not hold up the rest, and makes the outputs for a holder who brings none. Their secrets are
//! saved before they are sent and are never deleted, so neither a crash nor a gateway's false refusal can lose the new coins.

use crate::terminal::print;
use crate::treasury_mark::Treasury;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use tallow_cashu::amount::show;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::treasury::Redemption;
use tallow_cashu::{Code, KeysetId, Proof, Refusal, StatusRequest};
use tallow_client::{Failure, Keyset, Swap, random, read_text, serial, unix_now};
use tallow_setup::{BankFolder, write_atomically};

/// The folder in `treasury/` that has a file for each redemption, for ever.
const REDEEMED: &str = "redeemed";

/// A redemption that may have been sent.
#[derive(Serialize, Deserialize)]
struct Attempt {
    swap: Swap,
    keyset: Keyset,
    /// The new coins, once it has cleared.
    coins: Option<Vec<Coin>>,
}

/// One secret under two keysets is two coins.
type CoinName = (KeysetId, String);

fn name(input: &Proof) -> CoinName {
    (input.id, input.secret.clone())
}

/// The coins of a token, by what can be done with them.
#[derive(Default)]
struct Sorted {
    redeemable: Vec<Coin>,
    unexpired: Vec<Coin>,
    spent: Vec<Coin>,
    revoked: Vec<Coin>,
    locked: Vec<Coin>,
}

/// Redeems what `text` holds, which is a token or the JSON of a swap.
pub fn run(treasury: &Treasury, folder: &BankFolder, text: &str, is_file: bool) -> Result<()> {
    let text = if is_file { read_text(Path::new(text))? } else { text.into() };
    if text.trim_start().starts_with('{') {
        // The parser's error could quote a secret.
        let request = serde_json::from_str(&text).ok().context("this JSON is no swap with inputs and outputs")?;
        let Redemption { inputs, outputs, .. } = request;
        return print(serde_json::to_string(&treasury.ask(|core| core.redeem(&inputs, &outputs))?)?);
    }
    let token = tallow_wallet::find_token(&text)?;
    let path = folder.treasury_key_path().with_file_name(REDEEMED);
    Desk { treasury, path, unit: folder.plan()?.unit }.redeem(token)
}

struct Desk<'a> {
    treasury: &'a Treasury,
    path: PathBuf,
    unit: String,
}

impl Desk<'_> {
    fn redeem(&self, mut token: Token) -> Result<()> {
        // In this order, a keyset that expires between the calls is in one list at least.
        let listed = self.treasury.ask(|core| core.client.keysets())?;
        let expired = self.treasury.ask(|core| core.expired_keysets())?;
        let known = BTreeSet::from_iter(listed.iter().map(|it| it.id).chain(expired.iter().map(|it| it.id)));
        token.resolve(&Vec::from_iter(known)).ok().context("the token has coins that are not of this bank")?;
        let mut names = BTreeSet::new();
        token.coins.retain(|coin| names.insert(name(&coin.to_input())));

        let turn = self.take_turn()?;
        let (mut tokens, taken) = self.finish_earlier(&names)?;
        let mut sorted = Sorted::default();
        for (coin, is_spent) in self.with_states(&token.coins)? {
            let input = coin.to_input();
            let is_locked = || !Swap::new(vec![input.clone()], Vec::new()).opens_at().is_ok_and(|at| at <= unix_now());
            let part = match expired.iter().find(|keyset| keyset.id == coin.id) {
                _ if tokens.iter().any(|it| it.swap.inputs.iter().any(|own| name(own) == name(&input))) => continue,
                _ if is_spent || taken.contains(&name(&input)) => &mut sorted.spent,
                None => &mut sorted.unexpired,
                Some(keyset) if keyset.revoked => &mut sorted.revoked,
                Some(_) if is_locked() => &mut sorted.locked,
                Some(_) => &mut sorted.redeemable,
            };
            part.push(coin);
        }
        self.tell(&sorted.spent, "is spent, or was redeemed with another token");
        self.tell(&sorted.revoked, "is of a revoked keyset, so that it cannot be told from a forgery");
        self.tell(&sorted.locked, "is locked, and the token has no witness that opens it now");
        for coins in sorted.redeemable.chunks(ARRAY_ITEMS_MAX) {
            tokens.push(self.begin(coins)?);
            self.tell(coins, "is redeemed");
        }
        drop(turn);

        if tokens.is_empty() {
            ensure!(
                sorted.unexpired.len() < token.coins.len(),
                "no coin of this token has expired, so it can be spent"
            );
            ensure!(sorted.locked.is_empty(), "nothing was redeemed");
            if sorted.unexpired.is_empty() {
                let code = if sorted.spent.is_empty() { Code::KeysetRevoked } else { Code::AlreadySpent };
                return Err(Failure::Refused(Refusal::new(code, "no coin of this token can be redeemed").into()).into());
            }
        }
        // A wallet would refuse the whole of the old token, so its good coins come back apart.
        self.tell(&sorted.unexpired, "has not expired, and is the last token, unchanged");
        let lists = tokens.into_iter().filter_map(|attempt| attempt.coins).chain([sorted.unexpired]);
        lists.filter(|coins| !coins.is_empty()).try_for_each(|coins| {
            print(Token { mint: self.treasury.url().into(), unit: self.unit.clone(), memo: None, coins })
        })
    }

    /// Finishes each saved attempt that has any of these coins. Returns those that cleared and have no other coin, and the
    /// coins of all that cleared. The bank may have lost their records, but their holders have been paid.
    fn finish_earlier(&self, names: &BTreeSet<CoinName>) -> Result<(Vec<Attempt>, BTreeSet<CoinName>)> {
        let mut paths = fs::read_dir(&self.path)?.map(|it| Ok(it?.path())).collect::<Result<Vec<_>>>()?;
        // A write that was interrupted leaves a file without this ending.
        paths.retain(|path| path.extension().is_some_and(|it| it == "json"));
        paths.sort();
        let (mut own, mut taken) = (Vec::new(), BTreeSet::new());
        for path in paths {
            let attempt = fs::read(&path).map_err(anyhow::Error::from).and_then(|it| Ok(serde_json::from_slice(&it)?));
            let mut attempt: Attempt = attempt.with_context(|| format!("cannot read {}", path.display()))?;
            let inputs = BTreeSet::from_iter(attempt.swap.inputs.iter().map(name));
            if inputs.is_disjoint(names) {
                continue;
            }
            match self.finish(&mut attempt, &path) {
                Err(error) if matches!(error.downcast_ref(), Some(Failure::Refused(_))) => continue,
                finished => finished?,
            }
            // Someone who knows only some of the coins, such as their payer, must not get the value of all.
            if inputs.is_subset(names) {
                self.tell(
                    attempt.coins.as_deref().unwrap_or_default(),
                    "was redeemed before, and its token is the same",
                );
                own.push(attempt);
            }
            taken.extend(inputs);
        }
        Ok((own, taken))
    }

    fn begin(&self, coins: &[Coin]) -> Result<Attempt> {
        let amount = coins.iter().try_fold(0u64, |sum, coin| sum.checked_add(coin.amount));
        let amount = amount.context("the coins add up to more than 64 bits; give fewer at a time")?;
        let keyset = self.treasury.ask(|core| core.client.active_keyset())?;
        let mut attempt = Attempt { swap: Swap::exchange(coins, keyset.info.id, amount, random), keyset, coins: None };
        let path = self.path.join(format!("{}.json", attempt.swap.id().0));
        write_atomically(&path, &serde_json::to_vec(&attempt)?)?;
        match self.finish(&mut attempt, &path) {
            // Only the outputs are refused, and the next run makes others.
            Err(error) if matches!(error.downcast_ref(), Some(Failure::Refused(it)) if it.is(Code::KeysetInactive)) => {
                Err(Failure::Unknown("the active keyset has just changed".into()).into())
            }
            finished => finished.map(|()| attempt),
        }
    }

    fn finish(&self, attempt: &mut Attempt, path: &Path) -> Result<()> {
        if attempt.coins.is_none() {
            let request = attempt.swap.request();
            let reply = self.treasury.ask(|core| core.redeem(&request.inputs, &request.outputs))?;
            let coins = attempt.swap.finish(&attempt.keyset, &reply.signatures);
            attempt.coins = Some(coins.map_err(|bad| Failure::Unknown(bad.to_string()))?);
            write_atomically(path, &serde_json::to_vec(attempt)?).map_err(|error| {
                Failure::Unknown(format!("it is redeemed, but that cannot be noted: {:#}", anyhow::Error::new(error)))
            })?;
        }
        Ok(())
    }

    /// Each coin, and whether it is spent.
    fn with_states(&self, coins: &[Coin]) -> Result<Vec<(Coin, bool)>> {
        let (mut coins, mut states) = (coins.to_vec(), Vec::new());
        coins.sort_by_key(|coin| coin.id);
        for coins in coins.chunk_by(|one, next| one.id == next.id).flat_map(|coins| coins.chunks(ARRAY_ITEMS_MAX)) {
            let ys = coins.iter().map(|coin| serial(&coin.secret)).collect();
            let request = StatusRequest { ys, keyset: Some(coins[0].id), receipts: false };
            states.extend(self.treasury.ask(|core| core.client.status(&request))?.iter().map(Option::is_some));
        }
        Ok(coins.into_iter().zip(states).collect())
    }

    /// Runs take turns, so that two for one token print the same new one.
    fn take_turn(&self) -> Result<File> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.path)?;
        File::open(self.path.parent().context("the treasury's key is in no folder")?)?.sync_all()?;
        let turn = File::open(&self.path).with_context(|| format!("cannot open {}", self.path.display()))?;
        if turn.try_lock().is_err() {
            eprintln!("waiting for another `tallow treasury redeem` in {}", self.path.display());
            turn.lock()?;
        }
        Ok(turn)
    }

    fn tell(&self, coins: &[Coin], fate: &str) {
        if !coins.is_empty() {
            eprintln!("{} {fate}", show(coins.iter().map(|coin| u128::from(coin.amount)).sum::<u128>(), &self.unit));
        }
    }
}
