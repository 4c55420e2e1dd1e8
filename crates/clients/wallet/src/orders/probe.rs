//! Noticing a copy of the wallet that has left no other sign, as after a snapshot, or a swap that cleared after a scan.
//!
//! A copy's next swap takes the same counter as this shop's would, so the shop asks whether that one output is signed.
//! A wallet's swap takes that counter even if an unanswered swap holds it. Only one of the two can then clear, and either shows.
//! A payment of the exact amount takes no counter, so it also asks about coins. A server asks about all, since its batches
//! tie its swaps together anyway. A wallet asks only about its smallest of each keyset, since a payment takes its smallest coins first.

use super::counters::REACH;
use super::keysets::Entry;
use super::losses::floors;
use super::purse::{Kept, key_of};
use super::question::{Heard, Pause, Question, Step};
use super::{Shop, Subject};
use tallow_cashu::token::Coin;
use tallow_cashu::{Hex, KeysetId, Proof};

/// A server first probes this long after it is opened, and then each time that its age has doubled.
const FIRST_SECONDS: u64 = 10;

#[derive(Default)]
pub struct Probe {
    pub is_due: bool,
    asked: Option<Vec<(KeysetId, u64)>>,
    coins: Vec<Coin>,
    /// When a server was opened, and when it next probes.
    schedule: Option<(u64, u64)>,
}

impl Shop<'_> {
    /// Has it ask whether a copy has used its next counter, and scan if so.
    pub fn probe(&mut self) {
        (self.memory.probe.is_due, self.memory.probe.asked) = (true, None);
        self.memory.exchanges.remove(&Subject::Probe);
    }

    /// Has a wallet's payment wait while another order holds coins that it could use. That order's swap may never reach the
    /// bank, and a payment that had passed over its coins would then have spent none that a snapshot asks about.
    pub(super) fn await_turn(&self) -> Step<()> {
        let is_in_the_way = |kept: &Kept| kept.holder.is_some() && self.keysets().worth(&kept.coin) > 0;
        let must_wait = self.memory.stored.reach == REACH && self.memory.purse.iter().any(is_in_the_way);
        if must_wait { Err(Pause::Wait) } else { Ok(()) }
    }

    /// The counter that a wallet's next swap must share with a saved one, since it is the one that snapshots ask about.
    pub(super) fn contested_counter(&self, id: KeysetId) -> Option<u64> {
        let entry = &self.keysets()[id];
        entry.counters.lowest_if_held(entry.floor).filter(|_| self.memory.stored.reach == REACH && !entry.awaits_walk())
    }

    pub(super) fn probe_if_due(&mut self) {
        if self.memory.stored.reach == REACH {
            return;
        }
        let time = self.memory.facts.time;
        let (opened, mut next) = self.memory.probe.schedule.unwrap_or((time, time + FIRST_SECONDS));
        if next <= time {
            next = time.saturating_add(time - opened);
            self.probe();
        }
        self.memory.probe.schedule = Some((opened, next));
        self.memory.wake_after(Some(next));
    }

    pub(super) fn work_on_probe(&mut self, heard: &mut Heard) -> Step<()> {
        if !self.memory.probe.is_due || !self.is_informed() {
            return Ok(());
        }
        let active = self.keysets().active()?;
        // No search looks in the keyset before it, for as long as that still signs.
        let is_in_use = |it: &&Entry| {
            it.info.id == active.info.id || it.info.issuing && it.has_keys && it.expiry() < active.expiry()
        };
        let next_of = |Entry { info, counters, .. }: &Entry| {
            let unheld = counters.choose(1, u64::MAX).expect("it is within any reach")[0];
            (info.id, self.contested_counter(info.id).unwrap_or(unheld))
        };
        let next = Vec::from_iter(self.keysets().0.values().filter(is_in_use).map(next_of));
        // The wallet's own unanswered swap may be what has signed that counter, even one that was saved after the question.
        // And a copy may have finished such a swap, and spent its outputs. So the probe begins again once the swap has ended.
        let is_swapping = self.working().any(|(key, order)| order.swap.is_some() && !self.is_blocked(key));
        if is_swapping && self.memory.stored.reach == REACH {
            (self.memory.probe.asked, *heard) = (None, Heard::default());
            return Err(Pause::Wait);
        }
        if self.memory.probe.asked.is_none() {
            let mut coins = Vec::from_iter(self.memory.purse.free().filter(|it| self.keysets().worth(it) > 0).cloned());
            // Fees and freezes decide which keyset a payment begins with, and they may have changed since the copy's.
            coins.sort_by_key(|coin| (coin.id, coin.amount));
            if self.memory.stored.reach == REACH {
                coins.dedup_by_key(|coin| coin.id);
            }
            (self.memory.probe.asked, self.memory.probe.coins) = (Some(next.clone()), coins);
        }
        if self.scan_gap().is_none() {
            let mut is_signed = false;
            // If the shop has used such a counter since, its own swap meets the copy's.
            for &(id, counter) in self.memory.probe.asked.iter().flatten().filter(|asked| next.contains(asked)) {
                is_signed = is_signed || self.has_copy_signed(id, counter, heard)?;
            }
            if is_signed
                || heard
                    .look(&self.memory.probe.coins, false)?
                    .spent
                    .iter()
                    .any(|(coin, _)| self.would_surprise(&key_of(coin)))
            {
                self.suspect();
            }
        }
        self.memory.probe.coins = Vec::new();
        self.memory.probe.is_due = false;
        Ok(())
    }

    /// Whether a copy has used this counter, or the next one on the other side of the floor to which [a restored copy goes](super::losses).
    fn has_copy_signed(&self, id: KeysetId, next: u64, heard: &Heard) -> Step<bool> {
        let entry = &self.keysets()[id];
        let counters = [next].into_iter().chain(floors(entry.info.generation).next_back().filter(|it| *it > next));
        // A server's original has gone to the floor too, and its own swaps may still be on their way below it.
        let left = entry.left_at.map(|(_, counter)| counter).filter(|_| self.memory.stored.reach == REACH);
        let counters = counters.chain(left.filter(|counter| entry.counters.is_unsigned(*counter)));
        let ask = || Pause::ask(Question::Restore(self.seed().outputs(id, counters.map(|counter| (counter, 1)))));
        let found = heard.restored.get(&id).ok_or_else(ask)?;
        let [(0, _)] = found[..] else { return Ok(!found.is_empty()) };
        // The shop's own swap may have cleared just before a freeze. If its coin is spent, the answer to its retry will tell.
        for swap in self.holders(id, next).filter_map(|key| self.memory.jobs[&key].order.swap.as_ref()) {
            let Some(Proof { id, amount, secret, .. }) = swap.inputs.first().cloned() else { return Ok(false) };
            let coin = Coin { id, amount, secret, c: Hex([0; 33]), dleq: None, witness: None };
            if !self.keysets()[id].is_withheld() && heard.look(&[coin], false)?.unspent.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
