//! What keeps a shop's money from being lost to time: refreshing old coins, and following up the tokens that are out.

use super::counters::REACH;
use super::database::Table;
use super::events::Sums;
use super::purse::{Belief, CoinKey, Kept, fewest_coins, key_of};
use super::question::{Heard, Step};
use super::shop::{Exchange, Job, bytes, lacks};
use super::{Ending, Error, EventKind, Key, Order, Payment, Settling, Shop, Subject, Task};
use crate::Swap;
use tallow_cashu::Code;
use tallow_cashu::token::Coin;

/// A purse with more coins than this exchanges them for fewer, so that any payment fits in one request. No refresh has
/// more, so that it crosses a line of 32 kbit/s within the time that the bank allows a body.
const COINS_MAX: usize = 256;
/// So many overdue payments are taken back at a time.
const TAKE_BACKS_MAX: usize = 32;
/// So many unsettled orders are asked about at a time.
const SWEPT_TOGETHER: usize = 200;
/// How long after a refusal the same coins are not refreshed. Asking again at once would go round for ever.
const REST_SECONDS: u64 = 60;

impl Shop<'_> {
    /// Has it exchange coins that have used up half their life, or are too many, for new ones, and take back the payments
    /// that are past their deadline. It goes on until it has heard from the bank and none is left.
    pub fn upkeep(&mut self) {
        (self.memory.is_upkeep_due, self.memory.are_offers_due) = (true, true);
    }

    /// Has it [check](Self::check) all its [unsettled](Self::unsettled) orders, many in one request.
    pub fn check_all(&mut self) {
        self.memory.sweep.get_or_insert_default();
    }

    /// How many [unsettled](Self::unsettled) orders it has, up to `most`. It reads none of them.
    pub fn count_unsettled(&mut self, most: usize) -> Result<usize, Error> {
        Ok(self.rows.list::<Key>(Table::Unsettled, &[], most)?.len())
    }

    /// Whether it has heard from the bank and done all that can be done now, and no freeze or refusal holds up a refresh.
    pub fn is_up_to_date(&self) -> bool {
        let is_due = |coin: &Coin| {
            let entry = &self.keysets()[coin.id];
            let is_held_up = entry.info.frozen || self.keysets().active().is_ok_and(|active| active.info.frozen);
            !self.keysets().is_dead(coin)
                && !entry.is_withheld()
                && self.is_stale(coin)
                && (is_held_up || self.memory.facts.now() < entry.rests_until)
        };
        let can_wait = |key: &Key, job: &Job| {
            let coins = match &job.order.task {
                Task::Pay(Payment { token, .. }) => token,
                Task::Receive(receive) => &receive.coins,
                _ => &Vec::new(),
            };
            self.is_blocked(*key) && job.order.task != Task::Refresh && !coins.iter().any(|coin| self.is_stale(coin))
        };
        let is_asking = self.scan_gap().is_some()
            || self.has_asked(Subject::Scan)
            || !self.keysets_to_walk().is_empty()
            || self.keysets().0.values().any(|entry| entry.recount.is_some())
            || self.has_asked(Subject::Upgrade)
            || self.memory.probe.is_due
            || self.memory.sweep.is_some();
        self.is_informed()
            && !(self.may_be_behind() || is_asking || self.memory.purse.iter().any(|kept| is_due(&kept.coin)))
            && self.memory.jobs.iter().all(|(key, job)| job.obstacle.is_some() || can_wait(key, job))
    }

    /// Whether it has coins that a past payee may know or the words would miss, and that are worth the swap that mends that.
    pub fn has_coins_to_move(&self) -> bool {
        let is_alive = |kept: &&Kept| kept.is_misplaced && !self.keysets().is_dead(&kept.coin);
        let worth = |kept: &Kept| {
            (1000 * u128::from(kept.coin.amount)).saturating_sub(self.keysets()[kept.coin.id].info.input_fee_ppk.into())
        };
        let in_keyset = |id| self.memory.purse.iter().filter(is_alive).filter(move |it| it.coin.id == id).map(worth);
        self.keysets().0.keys().any(|id| in_keyset(*id).sum::<u128>() >= 1000)
    }

    pub(super) fn keep_up(&mut self) -> Result<(), Error> {
        let Ok(active) = self.keysets().active().map(|active| active.info.clone()) else { return Ok(()) };
        let time = self.memory.facts.now();
        if !active.frozen {
            if self.memory.purse.odd().any(|kept| kept.is_misplaced) {
                self.begin_refreshes(0, |_, kept| kept.is_misplaced);
            }
            self.race_frozen_payments();
        }
        if !active.frozen && self.memory.is_upkeep_due {
            self.begin_refreshes(0, |shop, kept| {
                shop.is_stale(&kept.coin) || shop.keysets()[kept.coin.id].info.revoked && kept.coin.dleq.is_some()
            });
        }
        // A server's purse fills up between two upkeeps.
        if !active.frozen
            && (self.memory.is_upkeep_due || self.memory.stored.reach > REACH)
            && self.memory.purse.unheld() > COINS_MAX
        {
            // However few an old keyset's coins are, they can be merged with others once they are in the active one.
            let is_crowded =
                |shop: &Self| shop.memory.purse.free().filter(|it| shop.keysets().worth(it) > 0).count() > COINS_MAX;
            for (tolerated, spared) in [(u64::BITS as usize, None), (0, Some(active.id))] {
                if is_crowded(self) && self.scan_gap().is_none() {
                    self.begin_refreshes(tolerated, |_, kept| kept.holder.is_none() && Some(kept.coin.id) != spared);
                }
            }
        }
        if !self.memory.is_upkeep_due {
            return Ok(());
        }
        self.search_retired_keysets()?;
        self.date_payments_that_cannot_wait()?;
        let has_overdue = self.take_back_overdue(time)?;
        let is_refreshing = self.working().any(|(_, order)| order.task == Task::Refresh);
        self.memory.is_upkeep_due = has_overdue || is_refreshing || !self.is_informed() || self.scan_gap().is_some();
        Ok(())
    }

    /// Refreshes the wanted coins of each keyset that has more than `tolerated` of them, if they buy anything.
    fn begin_refreshes(&mut self, tolerated: usize, is_wanted: impl Fn(&Self, &Kept) -> bool) {
        let time = self.memory.facts.now();
        loop {
            // A payment that has not saved its swap may wait for long, and can choose other coins.
            let can_give_up = |key| {
                self.memory.jobs.get(&key).is_some_and(|it| it.order.swap.is_none() && it.order.task != Task::Refresh)
            };
            let is_usable = |kept: &&Kept| {
                is_wanted(self, kept)
                    && kept.belief != Belief::Found
                    && kept.holder.is_none_or(can_give_up)
                    && self.keysets().worth(&kept.coin) > 0
                    && self.keysets()[kept.coin.id].rests_until <= time
            };
            let usable: Vec<_> = self.memory.purse.iter().filter(is_usable).map(|kept| &kept.coin).collect();
            let choose = |coins: &[&Coin]| {
                // The amounts of one swap must add up within 64 bits.
                let mut room = u64::MAX;
                let fits = |coin: &&&Coin| room.checked_sub(coin.amount).map(|left| room = left).is_some();
                let chosen: Vec<_> = coins.iter().filter(fits).take(COINS_MAX).collect();
                let buys = chosen.iter().map(|coin| self.keysets().worth(coin)).sum::<u128>() >= 1000;
                (buys && coins.len() > tolerated).then(|| chosen.into_iter().map(|it| key_of(it)).collect::<Vec<_>>())
            };
            let Some(chosen) = usable.chunk_by(|a, b| a.id == b.id).find_map(choose) else { return };
            self.begin_refresh(chosen);
        }
    }

    pub(super) fn begin_refresh(&mut self, coins: Vec<CoinKey>) {
        let (key, order) = (Key::Out(self.fresh_id()), Order::new(None, self.memory.facts.now(), Task::Refresh));
        self.memory.purse.hold(coins, key);
        self.memory.start(key, order.clone(), Some(order));
    }

    /// If a freeze holds up only some inputs of a payment's unanswered swap, refreshes one of the others. Once that has
    /// cleared the payment's swap never can, and the rest are free.
    fn race_frozen_payments(&mut self) {
        let is_unanswered =
            |key: &Key| self.memory.exchanges.get(&Subject::Order(*key)).is_some_and(|it| it.failures > 0);
        let is_making = |job: &Job| {
            !job.has_raced
                && job.order.swap.is_some()
                && matches!(&job.order.task, Task::Pay(it) if it.token.is_empty())
        };
        let stuck = self.memory.jobs.iter().filter(|(key, job)| is_making(job) && is_unanswered(key));
        for key in stuck.map(|(key, _)| *key).collect::<Vec<_>>() {
            let inputs = self.memory.purse.held_by(key);
            if !inputs.iter().any(|coin| self.keysets()[coin.id].is_frozen()) {
                continue;
            }
            // The smallest is the one that a snapshot asks about. If it is worth less than the fee, it needs company.
            let worth = |coin: &&Coin| self.keysets().worth(coin);
            let Some(smallest) = inputs.iter().filter(|coin| worth(coin) > 0).min_by_key(worth) else { continue };
            let mut others = Vec::from_iter(
                inputs.iter().chain(self.memory.purse.free()).filter(|it| *it != smallest && worth(it) > 0),
            );
            others.sort_by_key(worth);
            let (mut rivals, mut bought) = (vec![key_of(smallest)], worth(&smallest));
            for coin in others {
                if bought < 1000 {
                    bought += worth(&coin);
                    rivals.push(key_of(coin));
                }
            }
            if bought >= 1000 {
                self.memory.jobs.entry(key).and_modify(|job| job.has_raced = true);
                self.begin_refresh(rivals);
            }
        }
    }

    pub(super) fn refresh(&mut self, key: Key, job: &mut Job, exchange: &mut Exchange) -> Step<Option<Ending>> {
        if let Some(bought) = self.finish_swap(job, &mut exchange.heard, 0)? {
            self.record(key, &job.order, EventKind::Refreshed, Sums::new(bought.kept, bought.fee))?;
            self.drop_rival_payments(&bought.inputs)?;
            return Ok(None);
        }
        let look = self.look_if_there_is_time(job, exchange, &self.memory.purse.held_by(key))?;
        self.drop_spent(&look, None)?;
        let coins: Vec<_> = look.unspent.into_iter().filter(|coin| self.keysets().worth(coin) > 0).collect();
        if job.objection().is_some_and(|refusal| !refusal.is(Code::KeysetExpired)) {
            // The coins are kept all the same, since the bank's books still hold their value.
            let until = self.memory.facts.now() + REST_SECONDS;
            coins.iter().for_each(|coin| self.memory.stored.keysets.entry(coin.id).rests_until = until);
            return Ok(None);
        }
        match self.keysets().net(&coins)? {
            0 => Ok(None),
            net => {
                let outputs = self.outputs(&fewest_coins(net), self.is_urgent(&coins))?;
                let swap = Swap::new(coins.iter().map(Coin::to_input).collect(), outputs);
                Err(self.save_swap(job, swap, &mut exchange.heard))
            }
        }
    }

    /// A lag that keeps the shop from knowing the present may outlast a token. So a payment that still has no deadline
    /// gets one when the last tenth of its life begins by the bank's own time, which the keysets go by.
    fn date_payments_that_cannot_wait(&mut self) -> Result<(), Error> {
        if self.knows_the_present() || !self.is_informed() || self.may_be_behind() {
            return Ok(());
        }
        let (time, undated) = (self.memory.facts.time, 0u64.to_be_bytes());
        let mut after = Vec::new();
        while let Some(key) = self.rows.list(Table::Deadlines, &after, 1)?.pop() {
            let mut order = self.order(key)?.ok_or_else(|| lacks("an order"))?;
            let Task::Pay(payment @ Payment { deadline: None, .. }) = &mut order.task else { break };
            let deadline = self.deadline_as_of(time, payment)?;
            if deadline <= time {
                payment.deadline = Some(deadline);
                self.file(key, order)?;
            }
            after = [&undated[..], &bytes(key)].concat();
        }
        Ok(())
    }

    pub(super) fn wake_at_next_deadline(&mut self) -> Result<(), Error> {
        if let Some(key) = self.rows.list(Table::Deadlines, &[], 1)?.pop() {
            let deadline = self.payment(key)?.and_then(|payment| payment.deadline);
            self.wake_at(deadline);
        }
        Ok(())
    }

    /// A payment that has no deadline gets one from the next upkeep.
    pub(super) fn wake_at(&mut self, deadline: Option<u64>) {
        self.memory.wake_after(Some(deadline.unwrap_or(0).saturating_sub(1).max(self.memory.facts.time)));
    }

    /// Returns whether it is to be called again when those that it has begun have ended.
    fn take_back_overdue(&mut self, time: u64) -> Result<bool, Error> {
        let is_moving = |(key, order): &(Key, &Order)| {
            let Task::Pay(Payment { settling: Some(settling), .. }) = &order.task else { return false };
            settling.is_overdue && !self.is_blocked(*key)
        };
        let mut room = TAKE_BACKS_MAX.saturating_sub(self.working().filter(is_moving).count());
        // Payments that have no deadline yet are filed under zero, and get one once the shop knows the present.
        let after = if self.knows_the_present() { &[][..] } else { &1u64.to_be_bytes() };
        while room > 0 {
            let Some(key) = self.rows.list(Table::Deadlines, after, 1)?.pop() else { return Ok(false) };
            let mut order = self.order(key)?.ok_or_else(|| lacks("an order"))?;
            let Task::Pay(payment) = &mut order.task else { return Err(lacks("a payment")) };
            match payment.deadline {
                None => payment.deadline = Some(self.deadline_for(payment)?),
                Some(deadline) if deadline > time => return Ok(false),
                Some(_) => {
                    payment.settling = Some(Settling { is_overdue: true, ..Settling::default() });
                    room -= 1;
                }
            }
            self.file(key, order)?;
        }
        Ok(true)
    }

    /// Whether a token is past its deadline at that time. One that was made while the bank's time was unsure has no
    /// deadline yet, and is overdue once its coins expire.
    pub fn is_overdue(&self, payment: &Payment, time: u64) -> bool {
        payment.deadline.map_or_else(|| self.expiry_of(payment) <= time, |last| last < time)
    }

    fn expiry_of(&self, payment: &Payment) -> u64 {
        payment.token.iter().map(|coin| self.keysets()[coin.id].expiry()).min().unwrap_or(u64::MAX)
    }

    /// When the last tenth of a token's life begins, or the last half of a withdrawal's. That life is taken to be that of
    /// coins made now, which an old time would overstate, and an old list of keysets understate.
    pub(super) fn deadline_for(&self, payment: &Payment) -> Result<u64, Error> {
        if !self.knows_the_present() {
            return Err(Error::NotReady);
        }
        self.deadline_as_of(self.memory.facts.now(), payment)
    }

    fn deadline_as_of(&self, time: u64, payment: &Payment) -> Result<u64, Error> {
        let expiry = self.expiry_of(payment);
        let life = self.keysets().active()?.expiry().saturating_sub(time);
        // No payee has a withdrawal's token, so its owner need not run the wallet more often than for its other coins.
        let margin = life.div_ceil(if payment.is_withdrawal() { 2 } else { 10 });
        Ok(if expiry == u64::MAX { expiry } else { expiry.saturating_sub(margin) })
    }

    /// Asks about the tokens of many payments at once, and hands each payment its part of the answer. A deposit or a
    /// withdrawal needs a request of its own.
    pub(super) fn sweep(&mut self, heard: &mut Heard) -> Step<()> {
        while let Some(after) = self.memory.sweep.clone() {
            if after.is_empty() {
                self.check_handed_out(heard)?;
            }
            while let Some(&key) = self.memory.unswept.last() {
                self.await_place()?;
                self.check(key)?;
                self.memory.unswept.pop();
            }
            let keys: Vec<Key> = self.rows.list(Table::Unsettled, &after, SWEPT_TOGETHER)?;
            let mut tokens = Vec::new();
            for &key in keys.iter().filter(|key| !self.memory.jobs.contains_key(key)).collect::<Vec<_>>() {
                tokens.push(match self.order(key)?.map(|order| order.task) {
                    Some(Task::Pay(Payment { token, payout: None, .. }))
                        if !token.iter().any(|coin| self.keysets()[coin.id].is_withheld()) =>
                    {
                        (key, token)
                    }
                    _ => (key, Vec::new()),
                });
            }
            heard.look(&tokens.iter().flat_map(|(_, token)| token.clone()).collect::<Vec<_>>(), true)?;
            for (key, token) in tokens {
                if token.is_empty() {
                    self.memory.unswept.push(key);
                    continue;
                }
                self.check(key)?;
                let states = token.iter().filter_map(|coin| heard.states.remove_entry(&key_of(coin)));
                self.memory.exchanges.entry(Subject::Order(key)).or_default().heard.states.extend(states);
            }
            self.memory.sweep = keys.last().map(|key| bytes(*key));
        }
        Ok(())
    }
}
