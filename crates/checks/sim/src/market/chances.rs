//! Whether the bank ran for long enough, before each keyset expired, for wallets to save their coins.
//!
//! A stop does not put off expiry. Coins of a run last seconds, so a bank that stops and then catches up can pass the end
//! of their life before any wallet could act. At a real bank that would take a stop of months.

use super::Market;
use super::user::User;
use crate::World;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_cashu::token::Coin;

/// Log time that has stood still for longer than this is that of a stopped bank.
const TICK_MAX: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Chances {
    time: u64,
    ticked_at: Duration,
    watched_at: Duration,
    /// For how long the bank has run at each second of log time.
    served: BTreeMap<u64, Duration>,
}

impl Market {
    /// Whether a keyset has just expired in a stop, with coins that a wallet would otherwise have had to save.
    pub(super) fn has_stop_cost_coins(&mut self, world: &World) -> bool {
        let (before, life) = (self.chances.time, world.setup.schedule.spendable);
        self.chances.watch(world.log().view().time, world.now());
        let is_denied = |expiry: &u64| *expiry > before && self.chances.was_denied(*expiry, life);
        if !self.expiries.values().any(is_denied) {
            return false;
        }
        let spends = self.swaps.committed(world);
        let is_lost = |coin: &Coin| is_denied(&self.expiries[&coin.id]) && spends.of(coin).is_none();
        // The coins of a wallet that is dead, or in the middle of a swap, cannot be seen.
        let may_lose =
            |it: &User| it.wallet.is_none() || it.view.balance.tied_up > 0 || it.view.coins.iter().any(is_lost);
        let mut tokens = self.payments.iter().filter_map(|payment| payment.token.as_ref());
        self.users.iter().any(|user| user.looks_after_coins && may_lose(user))
            || tokens.any(|(token, _)| token.coins.iter().any(is_lost))
    }
}

impl Chances {
    /// Notes the log's `time` at the simulator's `now`.
    pub fn watch(&mut self, time: u64, now: Duration) {
        let until = now.min(self.ticked_at + TICK_MAX);
        *self.served.entry(self.time).or_default() += until.saturating_sub(self.watched_at);
        self.watched_at = now;
        if time != self.time {
            (self.time, self.ticked_at) = (time, now);
        }
    }

    /// Whether coins have expired, and the bank ran for under a quarter of the last tenth of their life. That tenth is
    /// all that an uncollected token has to come back in.
    pub fn was_denied(&self, expiry: u64, life: u64) -> bool {
        let tenth = life.div_ceil(10);
        let served =
            || self.served.range(expiry.saturating_sub(tenth)..expiry).map(|(_, span)| *span).sum::<Duration>();
        expiry <= self.time && served() < Duration::from_secs(tenth) / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// seed-2
    #[test]
    fn only_a_stop_that_covers_the_last_tenth_denies_the_chance() {
        for (stop, is_denied) in [(0..0, false), (15..30, false), (35..41, false), (15..41, true)] {
            let mut chances = Chances::default();
            for tenths in 0..450 {
                let time = if stop.contains(&(tenths / 10)) { stop.start } else { tenths / 10 };
                chances.watch(time, Duration::from_millis(100 * tenths));
                assert!(time >= 36 || !chances.was_denied(36, 36));
            }
            assert_eq!(chances.was_denied(36, 36), is_denied, "{stop:?}");
        }
    }
}
