//! `tallow treasury redeem`: new coins for ones that expired unspent.
//!
//! The bank judges each redemption, and lets a coin be redeemed once. This command only sorts a token's coins, so that one
//! which cannot be redeemed does not hold up the rest, and makes the outputs for a holder who brings none.

use crate::terminal::{in_doubt, print};
use crate::treasury_attempts::{Attempt, Attempts, CoinName, Request, digest, name, spent_among};
use crate::treasury_mark::Treasury;
use crate::treasury_minting::Minter;
use anyhow::{Context, Result, anyhow, ensure};
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::path::Path;
use tallow_cashu::amount::show;
use tallow_cashu::limits::ARRAY_ITEMS_MAX;
use tallow_cashu::token::{Coin, Token};
use tallow_cashu::treasury::{ExpiredKeyset, Redemption};
use tallow_cashu::{BlindedMessage, Code, Proof, Refusal};
use tallow_client::{Failure, Swap, read_text, unix_now};
use tallow_setup::BankFolder;
use tallow_wallet::cli::order_id;

const MAYBE: &str = "it may be redeemed, so run this again";
const REPEATED: &str = "was redeemed before, and its token is the same";
const SPENT: &str = "is spent, or was redeemed with another token or another --order. If another copy of treasury/ redeemed \
                     it, under a key that this one lacks or into a keyset that is now archived, only that copy has the result";

fn has_any(attempt: &Attempt, names: &BTreeSet<CoinName>) -> bool {
    attempt.inputs.iter().any(|input| names.contains(&name(input)))
}

/// What a token may be shown of an attempt for its request: all, or else the part that it opens if that was redeemed alone.
fn open_part(attempts: &Attempts, attempt: Attempt, shut: &BTreeSet<CoinName>) -> Result<Option<Attempt>> {
    if !has_any(&attempt, shut) {
        return Ok(Some(attempt));
    }
    let Some(part) = attempt.part(|input, _| !shut.contains(&name(input))) else { return Ok(None) };
    Ok(attempts.is_on_record(&part)?.then_some(part))
}

/// Whether a coin has a lock that its witness does not open now.
fn is_locked(input: &Proof) -> bool {
    !Swap::new(vec![input.clone()], Vec::new()).opens_at().is_ok_and(|at| at <= unix_now())
}

fn refusal(code: Code, detail: &'static str) -> anyhow::Error {
    Failure::Refused(Refusal::new(code, detail).into()).into()
}

/// The lines to print, or why this request has redeemed nothing. Every other error leaves that in doubt.
type Verdict = Result<Vec<String>>;

/// The coins of a token, by what can be done with them.
#[derive(Default)]
struct Sorted {
    redeemable: Vec<Coin>,
    unexpired: Vec<Coin>,
    spent: Vec<Coin>,
    revoked: Vec<Coin>,
    locked: Vec<Coin>,
}

impl Sorted {
    /// Says why a token of this many coins, of which none was redeemed, gets nothing back.
    fn demand_coins_to_return(&self, count: usize) -> Result<()> {
        ensure!(self.unexpired.len() < count, "no coin of this token has expired, so it can be spent");
        ensure!(self.locked.is_empty(), "nothing was redeemed");
        if self.unexpired.is_empty() {
            let code = if self.spent.is_empty() { Code::KeysetRevoked } else { Code::AlreadySpent };
            return Err(refusal(code, "no coin of this token can be redeemed"));
        }
        Ok(())
    }
}

/// Redeems what `text` holds, which is a token or the JSON of a swap.
pub fn run(treasury: &Treasury, folder: &BankFolder, text: &str, is_file: bool, order: Option<&str>) -> Result<()> {
    let text = if is_file { read_text(Path::new(text))? } else { text.into() };
    let desk = Desk { treasury, folder, unit: folder.plan()?.unit };
    let verdict = if text.trim_start().starts_with('{') {
        // The parser's error could quote a secret.
        let request = serde_json::from_str(&text).ok().context("this JSON is no swap with inputs and outputs")?;
        let Redemption { inputs, outputs, .. } = request;
        desk.redeem_swap(inputs, outputs)
    } else {
        let token = tallow_wallet::find_token(&text)?;
        // A token's payer can bring the very same bytes as its payee who retries, so only the operator's id tells them apart.
        let order = order_id::choose(order.unwrap_or_else(|| order_id::demand("treasury redeem")))?;
        let (token, expired) = desk.read_token(token)?;
        desk.redeem_token(token, &expired, order)
    };
    verdict.map_err(in_doubt(MAYBE))??.into_iter().try_for_each(print).map_err(in_doubt(MAYBE))
}

struct Desk<'a> {
    treasury: &'a Treasury,
    folder: &'a BankFolder,
    unit: String,
}

impl Desk<'_> {
    fn redeem_swap(&self, inputs: Vec<Proof>, outputs: Vec<BlindedMessage>) -> Result<Verdict> {
        // The bank would answer an unexpired coin with a 503 until its expiry.
        let listed = self.treasury.ask(|core| core.client.keysets())?;
        let expired = self.treasury.ask(|core| core.expired_keysets())?;
        let is_live = |id| listed.iter().any(|it| it.id == id) && !expired.iter().any(|it| it.id == id);
        if inputs.iter().any(|input| is_live(input.id)) {
            return Ok(Err(anyhow!("a coin of this swap has not expired, so it can be spent")));
        }
        let attempts = Attempts::open(self.treasury, self.folder)?;
        let names = BTreeSet::from_iter(inputs.iter().map(name));
        let points =
            |outputs: &[BlindedMessage]| BTreeSet::from_iter(outputs.iter().map(|it| (it.id, it.amount, it.b)));
        // The bank may have lost the record of a redemption whose holder has been paid.
        let earlier = attempts.find(|it| it.reply.is_some() && has_any(it, &names))?;
        if earlier.iter().any(|it| points(&it.outputs) != points(&outputs)) {
            return Ok(Err(refusal(Code::AlreadySpent, "an input was redeemed to other outputs")));
        }
        let same = earlier.into_iter().find(|it| it.inputs == inputs && it.outputs == outputs);
        let mut attempt = same.unwrap_or(Attempt { inputs, outputs, minting: None, reply: None });
        Ok(match attempts.send(&mut attempt) {
            Ok(()) => Ok(vec![serde_json::to_string(&attempt.reply)?]),
            // The bank has one code for a forgery and for a lock that stays shut.
            Err(Failure::Refused(refused))
                if refused.is(Code::ProofInvalid) && attempt.inputs.iter().any(is_locked) =>
            {
                Err(anyhow!("a coin of this swap is locked, and has no witness that opens it now"))
            }
            Err(failure) => Err(failure.into()),
        })
    }

    /// The token with each coin once, and the keysets that have expired.
    fn read_token(&self, mut token: Token) -> Result<(Token, Vec<ExpiredKeyset>)> {
        // In this order, a keyset that expires between the calls is in one list at least.
        let listed = self.treasury.ask(|core| core.client.keysets())?;
        let expired = self.treasury.ask(|core| core.expired_keysets())?;
        let known = BTreeSet::from_iter(listed.iter().map(|it| it.id).chain(expired.iter().map(|it| it.id)));
        token.resolve(&Vec::from_iter(known)).ok().context("the token has coins that are not of this bank")?;
        // Of two twins, the dearer is kept.
        token.coins.sort_by_cached_key(|coin| (Reverse(coin.amount), coin.id, coin.secret.clone()));
        let mut names = BTreeSet::new();
        token.coins.retain(|coin| names.insert(name(&coin.to_input())));
        let total = token.coins.iter().try_fold(0u64, |sum, coin| sum.checked_add(coin.amount));
        total.context("the coins add up to more than 64 bits; give fewer at a time")?;
        Ok((token, expired))
    }

    fn redeem_token(&self, token: Token, expired: &[ExpiredKeyset], order: String) -> Result<Verdict> {
        let names = BTreeSet::from_iter(token.coins.iter().map(|coin| name(&coin.to_input())));
        // A holder's wallet can sign a lock anew each time, so a witness is no part of the request. In its place, a result
        // is shown only to a token that opens each coin which paid for it.
        let bare = token.coins.iter().map(|coin| Proof { witness: None, ..coin.to_input() });
        let request = Request { token: digest(&Vec::from_iter(bare))?, order };
        let shut = BTreeSet::from_iter(token.coins.iter().map(Coin::to_input).filter(is_locked).map(|it| name(&it)));

        let attempts = Attempts::open(self.treasury, self.folder)?;
        let (mut own, taken) = self.finish_earlier(&attempts, &request, &names, &shut)?;
        let paid = BTreeSet::from_iter(own.iter().flat_map(|attempt| &attempt.inputs).map(name));
        let mut sorted = Sorted::default();
        for (coin, is_spent) in self.with_states(&token.coins)? {
            let input = coin.to_input();
            let part = match expired.iter().find(|keyset| keyset.id == coin.id) {
                _ if paid.contains(&name(&input)) => continue,
                _ if is_spent || taken.contains(&name(&input)) => &mut sorted.spent,
                None => &mut sorted.unexpired,
                Some(keyset) if keyset.revoked => &mut sorted.revoked,
                Some(_) if shut.contains(&name(&input)) => &mut sorted.locked,
                Some(_) => &mut sorted.redeemable,
            };
            part.push(coin);
        }
        self.tell(&sorted.revoked, "is of a revoked keyset, so that it cannot be told from a forgery");
        self.tell(&sorted.locked, "is locked, and the token has no witness that opens it now");
        // The bank takes only so many coins at once. Its refusal of one part must not hide the new coins of another.
        let (mut refused, mut left_out) = (None, Vec::new());
        let minter = Minter::new(self.treasury, &self.folder.treasury_key()?, &request)?;
        for coins in sorted.redeemable.chunks(ARRAY_ITEMS_MAX) {
            match self.begin(&attempts, &minter, coins) {
                Err(error) if matches!(error.downcast_ref(), Some(Failure::Refused(_))) => {
                    left_out.push((coins.to_vec(), format!("is not redeemed, since one of those coins is {error}")));
                    refused = Some(error);
                }
                attempt => {
                    own.push(attempt?);
                    self.tell(coins, "is redeemed");
                }
            }
        }
        // Another copy of the folder may have served this request, even while this run did. So the search comes last.
        left_out.push((sorted.spent.clone(), SPENT.into()));
        let unknown = left_out.iter().flat_map(|(coins, _)| coins).filter(|it| !taken.contains(&name(&it.to_input())));
        let found = self.search(&minter, &request, &Vec::from_iter(unknown.cloned()))?;
        for attempt in found {
            let Some(attempt) = open_part(&attempts, attempt, &shut)? else { continue };
            attempts.save(&attempt)?;
            self.tell(&attempt.coins()?, REPEATED);
            let found = BTreeSet::from_iter(attempt.inputs.iter().map(name));
            left_out.iter_mut().for_each(|(coins, _)| coins.retain(|coin| !found.contains(&name(&coin.to_input()))));
            own.push(attempt);
        }
        drop(attempts);
        left_out.iter().for_each(|(coins, fate)| self.tell(coins, fate));

        if own.is_empty() {
            let verdict = refused.map_or_else(|| sorted.demand_coins_to_return(token.coins.len()), Err);
            if let Err(refused) = verdict {
                return Ok(Err(refused));
            }
        }
        own.sort_by_cached_key(|attempt| attempt.inputs.first().map(name));
        let new = own.iter().map(Attempt::coins).collect::<Result<Vec<_>, _>>()?;
        // A wallet would refuse the whole of the old token, so its good coins come back apart.
        self.tell(&sorted.unexpired, "has not expired, and is the last token, unchanged");
        let line =
            |coins| Token { mint: self.treasury.url().into(), unit: self.unit.clone(), memo: None, coins }.to_string();
        Ok(Ok(new.into_iter().chain([sorted.unexpired]).filter(|coins| !coins.is_empty()).map(line).collect()))
    }

    /// Sends again each saved attempt for this request, and returns those that have cleared. Also returns the coins of all
    /// attempts that have cleared and overlap it. The bank may have lost their records, but their holders have been paid.
    ///
    /// Another request's attempt is never this holder's, even if this token has all its coins, as their payer's does. Nor is
    /// a redemption with a coin that is `shut` to this token.
    fn finish_earlier(
        &self,
        attempts: &Attempts,
        request: &Request,
        names: &BTreeSet<CoinName>,
        shut: &BTreeSet<CoinName>,
    ) -> Result<(Vec<Attempt>, BTreeSet<CoinName>)> {
        let earlier = attempts.find(|attempt| has_any(attempt, names))?;
        let cleared = earlier.iter().filter(|attempt| attempt.reply.is_some());
        let mut taken = BTreeSet::from_iter(cleared.flat_map(|attempt| &attempt.inputs).map(name));
        let mut own = Vec::new();
        let is_own = |it: &Attempt| it.minting.as_ref().is_some_and(|it| it.request == *request);
        for attempt in earlier.into_iter().filter(is_own) {
            let Some(mut attempt) = open_part(attempts, attempt, shut)? else { continue };
            let is_repeat = attempt.reply.is_some();
            if !is_repeat && has_any(&attempt, &taken) {
                continue;
            }
            match attempts.send(&mut attempt) {
                Err(Failure::Refused(_)) => continue,
                sent => sent?,
            }
            let fate = if is_repeat { REPEATED } else { "is redeemed" };
            self.tell(&attempt.coins()?, fate);
            taken.extend(attempt.inputs.iter().map(name));
            own.push(attempt);
        }
        Ok((own, taken))
    }

    /// The attempts by which this request has redeemed any of these coins, under today's key or an earlier one.
    fn search(&self, minter: &Minter, request: &Request, coins: &[Coin]) -> Result<Vec<Attempt>> {
        let (mut found, mut left) = (minter.search(coins)?, coins.to_vec());
        for key in if coins.is_empty() { Vec::new() } else { self.folder.former_treasury_keys()? } {
            let paid = BTreeSet::from_iter(found.iter().flat_map(|attempt| &attempt.inputs).map(name));
            left.retain(|coin| !paid.contains(&name(&coin.to_input())));
            found.extend(Minter::new(self.treasury, &key, request)?.search(&left)?);
        }
        Ok(found)
    }

    fn begin(&self, attempts: &Attempts, minter: &Minter, coins: &[Coin]) -> Result<Attempt> {
        let active = || self.treasury.ask(|core| core.client.active_keyset());
        let keyset = active()?;
        let mut attempt = minter.attempt(coins, &keyset);
        attempts.save(&attempt)?;
        match attempts.send(&mut attempt) {
            // Only the outputs are refused. Others are made now if their keyset is listed, or else by the next run.
            Err(Failure::Refused(refused)) if refused.is(Code::KeysetInactive) => {
                if active()?.info.id != keyset.info.id {
                    return self.begin(attempts, minter, coins);
                }
                Err(Failure::Unknown("the active keyset has just changed".into()).into())
            }
            sent => Ok(sent.map(|()| attempt)?),
        }
    }

    /// Each coin, and whether it or a twin of it is spent.
    fn with_states(&self, coins: &[Coin]) -> Result<Vec<(Coin, bool)>> {
        let spent = spent_among(self.treasury, &coins.iter().map(|coin| name(&coin.to_input())).collect())?;
        let mut coins = coins.to_vec();
        coins.sort_by_cached_key(|coin| name(&coin.to_input()).0);
        Ok(coins.into_iter().map(|coin| (coin.clone(), spent.contains(&name(&coin.to_input())))).collect())
    }

    fn tell(&self, coins: &[Coin], fate: &str) {
        if !coins.is_empty() {
            eprintln!("{} {fate}", show(coins.iter().map(|coin| u128::from(coin.amount)).sum::<u128>(), &self.unit));
        }
    }
}
