//! What a stranger's token must pass before a shop keeps it.
//!
//! A swap is kept until its outcome is final. So the door lets in only coins whose swap the bank can answer.

use super::purse::key_of;
use super::{Error, Key, Order, Receive, Shop, ShortLock, Task};
use crate::{LOCK_SECONDS_MAX, Lock, to_json};
use std::collections::BTreeSet;
use tallow_cashu::Hex;
use tallow_cashu::limits::{ARRAY_ITEMS_MAX, BODY_BYTES_MAX, SECRET_BYTES_MAX, WITNESS_BYTES_MAX};
use tallow_cashu::lock::{Condition, LOCKTIME_MARGIN, Signers, check_binding, is_condition};
use tallow_cashu::token::{Coin, CoinDleq};

/// More than the outputs for any amount take in a request.
const OUTPUTS_BYTES_MAX: usize = 16 << 10;
/// So many plain coins fit in a request, even if each byte of their secrets takes six.
const SMALL_COINS_MAX: usize = BODY_BYTES_MAX / (8 * SECRET_BYTES_MAX);
/// By how much two gateways' readings of the bank's time may differ.
const TIME_SLACK_SECONDS: u64 = 5;

/// Refuses coins that are too large or too many for the bank. Takes the secret and the witness of each.
pub fn check_sizes<'a>(
    mut coins: impl ExactSizeIterator<Item = (&'a String, &'a Option<String>)>,
) -> Result<(), Error> {
    let is_long = |(secret, witness): (&String, &Option<String>)| {
        secret.len() > SECRET_BYTES_MAX || witness.as_ref().is_some_and(|it| it.len() > WITNESS_BYTES_MAX)
    };
    if coins.len() > ARRAY_ITEMS_MAX {
        return Err(Error::Coins("it has more coins than the bank takes in one swap"));
    }
    if coins.any(is_long) {
        return Err(Error::Coins("a coin's secret or witness is longer than the bank allows"));
    }
    Ok(())
}

impl Shop<'_> {
    pub(super) fn check_coins(&mut self, coins: &[Coin], checks_proofs: bool) -> Result<(), Error> {
        check_sizes(coins.iter().map(|coin| (&coin.secret, &coin.witness)))?;
        if coins.iter().map(key_of).collect::<BTreeSet<_>>().len() < coins.len() {
            return Err(Error::Coins("it has a coin twice"));
        }
        for coin in coins.iter().filter(|coin| !self.keysets()[coin.id].is_gone()).collect::<Vec<_>>() {
            let key = *self.keys(coin.id)?.keys.get(&coin.amount).ok_or(Error::Coins("no coin has such an amount"))?;
            let holds = |CoinDleq { e, s, r }| {
                tallow_curve::wallet::verify_coin(&key.0, coin.secret.as_bytes(), &coin.c.0, &e.0, &s.0, &r.0)
            };
            if checks_proofs && !coin.dleq.is_none_or(holds) {
                return Err(Error::Coins("a coin is forged or damaged"));
            }
            check_binding(&coin.secret, &coin.id, coin.amount)?;
        }
        Ok(())
    }

    /// Fails unless the bank would take the token's swap at `time`, or the token is this shop's own and its lock is no
    /// longer than an invoice can ask for.
    pub(super) fn check_locks(&mut self, receive: &Receive, time: u64) -> Result<(), Error> {
        let locks: Vec<_> = receive.coins.iter().filter(|coin| is_condition(&coin.secret)).collect();
        if locks.is_empty() && receive.coins.len() <= SMALL_COINS_MAX {
            return Ok(());
        }
        // The refund key of a payment that a release up to 0.3.0 made would sign for any amount.
        if let Some(id) = receive.invoice.filter(|_| !locks.is_empty())
            && let Some(Order { task: Task::Pay(payment), .. }) = self.order(Key::Out(id))?
            && payment.amount != receive.amount
        {
            return Err(Error::Coins("it is not for the amount of the payment that it names"));
        }
        let mut swap = self.swap_of(receive, Vec::new())?;
        self.marker(receive).add_to(&mut swap);
        check_sizes(swap.inputs.iter().map(|input| (&input.secret, &input.witness)))?;
        if to_json(&swap.request()).len() > BODY_BYTES_MAX - OUTPUTS_BYTES_MAX {
            return Err(Error::Coins("it is larger than the bank takes in one swap"));
        }
        let opens_at = swap.opens_at()?;
        let is_own = |id| {
            let own = self.seed().refund_keys(id, receive.price()).map(|key| Signers::one(Hex(key.public())));
            receive
                .coins
                .iter()
                .all(|it| matches!(Condition::parse(&it.secret), Ok(Some(it)) if own.contains(&it.refund)))
        };
        match opens_at.saturating_sub(time) {
            0 => Ok(()),
            _ if !receive.invoice.is_some_and(is_own) => {
                self.check_time_is_current()?;
                Err(Error::Coins("it is locked to somebody else, and its locktime has not passed"))
            }
            wait if wait <= u64::from(LOCK_SECONDS_MAX) + LOCKTIME_MARGIN => Ok(()),
            _ => Err(Error::LockedUntil(opens_at)),
        }
    }
}

impl ShortLock {
    /// A payee cannot see when a token was made. It knows that this was after `written_at`, when it wrote the invoice,
    /// and it allows half of the lock for the token's journey.
    pub(super) fn of(coins: &[Coin], lock: &Lock, written_at: u64, time: u64) -> Option<Self> {
        let locktime = |coin: &Coin| match Condition::parse(&coin.secret) {
            Ok(Some(found)) if found.payee == Signers::one(lock.key) => found.locktime.unwrap_or(u64::MAX),
            _ => 0,
        };
        let (locktime, asked) = (coins.iter().map(locktime).min()?, u64::from(lock.seconds));
        let due = written_at.saturating_add(asked).max(time.saturating_add(asked / 2));
        (locktime.saturating_add(TIME_SLACK_SECONDS) < due)
            .then_some(Self { asked: lock.seconds, left: locktime.saturating_sub(time) })
    }
}
