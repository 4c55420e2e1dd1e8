//! What a wallet has yet to do before its money is safe.

use super::Wallet;
use crate::deal::{Deal, Task};
use crate::purse::Purse;
use crate::{Error, Id};
use tallow_cashu::token::Coin;

/// How much an open deal matters to a command that is about something else.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// It holds coins of the wallet's own, which cannot be spent and may expire until it ends.
    Pressing,
    /// Any other that can end now.
    Unfinished,
    /// It waits for a thaw or a locktime.
    Blocked,
}

impl Wallet {
    pub(crate) fn chore(&self, id: Id) -> Option<Chore> {
        let deal = self.state.deals.get(&id)?;
        Some(if deal.is_blocked(&self.state.purse, self.time.unwrap_or(0)) {
            Chore::Blocked
        } else if deal.tied_up() > 0 || self.state.overdue.contains(&id) || matches!(deal.task, Task::Refresh(_)) {
            Chore::Pressing
        } else {
            Chore::Unfinished
        })
    }

    /// Whether a deal is open and asks nothing, since it waits for a scan, for the time or for other deals.
    pub(crate) fn is_waiting(&self, id: Id) -> bool {
        self.state.deals.get(&id).is_some_and(|deal| deal.asked.is_none())
    }

    /// Whether open swaps hold counters beyond those that invoices can have.
    pub(crate) fn is_short_of_counters(&self) -> bool {
        self.state.purse.active().is_ok_and(|active| !active.counters.beyond_invoices().is_empty())
    }

    /// Whether the time or the keysets that it goes by may be old, so that more may be due than it can tell.
    pub(crate) fn may_be_behind(&self) -> bool {
        self.is_time_old || self.is_listing_old
    }

    /// Whether it has heard from the bank and done all that can be done now, and no freeze or refusal holds up a refresh.
    pub fn is_up_to_date(&self) -> bool {
        let (Ok(time), purse) = (self.check_ready(), &self.state.purse) else { return false };
        let is_stale = |coin: &Coin| !purse.keysets[&coin.id].expired && purse.is_stale(coin, time);
        let is_due =
            |coin: &Coin| (purse.keysets[&coin.id].info.frozen || purse.is_resting(coin, time)) && is_stale(coin);
        let can_wait = |(id, deal): (&Id, &Deal)| {
            let is_upkeep = matches!(deal.task, Task::Refresh(_))
                || self.state.overdue.contains(id)
                || self.state.deadlines.get(id).is_some_and(|deadline| *deadline <= time)
                || deal.own_coins().iter().any(is_stale)
                || matches!(&deal.task, Task::Receive(receive) if receive.coins.iter().any(is_stale));
            self.chore(*id) == Some(Chore::Blocked) && !is_upkeep
        };
        !self.may_be_behind() && self.state.deals.iter().all(can_wait) && !purse.coins.iter().any(is_due)
    }

    /// The refreshes that are under way, but for those that wait for a frozen keyset. Until they end, the words may not
    /// restore their coins.
    pub fn refreshes(&self) -> Vec<Id> {
        let refreshes = self.state.deals.iter().filter(|(_, deal)| matches!(deal.task, Task::Refresh(_)));
        refreshes.map(|(id, _)| *id).filter(|id| self.chore(*id) != Some(Chore::Blocked)).collect()
    }

    /// Whether it has coins that the words may not restore, and that a swap can still put where they do.
    pub fn has_coins_to_move(&self) -> bool {
        let purse = &self.state.purse;
        !self.refreshes().is_empty() || purse.can_move_misplaced() && !purse.active().is_ok_and(|it| it.info.frozen)
    }

    /// Whether a token that has cleared may be among [those](Self::has_coins_to_move). Its sale is not safe until then.
    pub fn awaits_second_swap(&self, id: Id) -> Result<bool, Error> {
        let needs_one = |deal: Deal| matches!(deal.task, Task::Receive(receive) if receive.needs_second_swap);
        Ok(self.has_coins_to_move() && self.at_rest(id)?.is_some_and(needs_one))
    }

    /// Whether it has coins that the words may not restore, and that it cannot move while a keyset is frozen.
    pub fn awaits_thaw(&self) -> bool {
        let Purse { coins, misplaced, keysets, .. } = &self.state.purse;
        let is_stuck = |coin: &Coin| misplaced.contains(&coin.secret) && keysets[&coin.id].info.frozen;
        let is_blocked =
            |(id, deal): (&Id, &Deal)| matches!(deal.task, Task::Refresh(_)) && self.chore(*id) == Some(Chore::Blocked);
        coins.iter().any(is_stuck) || self.state.deals.iter().any(is_blocked)
    }
}
