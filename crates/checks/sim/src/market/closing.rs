//! The end of a run: users put their wallets in order, the judge counts them, and each proves its coins by sending them.

use super::errand::{Errand, Job};
use super::plan::{Backup, USERS};
use super::{Later, Market, judge};
use crate::{Dice, Phase, Violation, World};
use tallow_wallet::orders::{Key, Order, Payment, Task};

/// A user's steps, in order. Trade ends for all at once. After it each goes at its own pace, since keysets change so
/// often that sixteen wallets on bad links may never be idle together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Trading,
    /// Those who neglected their wallets come back to them.
    Returning,
    /// Users settle whatever their wallets still list.
    Settling,
    /// The wallet has been counted, and sends all that it has.
    Proving,
    Over,
}

impl Market {
    /// What has yet to happen before trade is over.
    pub(super) fn lack(&self, world: &World) -> Option<String> {
        let open = || self.payments.iter().position(|payment| payment.is_open());
        let is_pending = |later: &Later| matches!(later, Later::Errand(..) | Later::Loss(..) | Later::EndTwin(_));
        (0..USERS)
            .find_map(|user| self.lack_of(user, world))
            .or_else(|| open().map(|index| format!("payment {index} is open")))
            .or_else(|| self.later.values().any(is_pending).then(|| "a message is on its way".into()))
            .or_else(|| (world.log().view().time <= self.last_expiry(world)).then(|| "a keyset has not expired".into()))
    }

    /// What a user has yet to do in its present stage.
    fn lack_of(&self, user: usize, world: &World) -> Option<String> {
        let person = &self.users[user];
        let is_asking =
            (person.catch_up_due.is_some() || !person.asking.is_empty()) && self.stages[user] > Stage::Trading;
        if person.wallet.is_none() || !person.errands.is_empty() || !person.losses_due.is_empty() || is_asking {
            return Some(format!("user {user} is still at {:?}, and asks {:?}", person.errands, person.asking));
        }
        self.has_unseen_expiry(user, world).then(|| format!("user {user} has not run its wallet since coins expired"))
    }

    /// What has yet to happen before the run is over.
    pub(super) fn lack_to_end(&self, world: &World) -> Option<String> {
        let Some(user) = (0..USERS).find(|user| self.stages[*user] != Stage::Over) else {
            return self.is_payees_turn.then(|| "past payees have not heard from the bank".into());
        };
        let lack = if self.stages[user] == Stage::Trading { self.lack(world) } else { self.lack_of(user, world) };
        Some(format!("while {:?}, {}", self.stages[user], lack.unwrap_or_default()))
    }

    /// The users who can begin their next stage.
    pub(super) fn due_to_advance(&self, world: &World) -> Vec<usize> {
        if self.phase != Phase::Healed || self.stages[0] == Stage::Trading && self.lack(world).is_some() {
            return Vec::new();
        }
        (0..USERS).filter(|user| self.stages[*user] != Stage::Over && self.lack_of(*user, world).is_none()).collect()
    }

    /// If keysets expire in this run, it goes on until the first has, and so has that of every abandoned token.
    fn last_expiry(&self, world: &World) -> u64 {
        let abandoned = self.payments.iter().filter(|it| it.is_abandoned).filter_map(|it| it.token.as_ref());
        let expiries = abandoned.map(|(token, _)| self.expiries[&token.coins[0].id]);
        if self.has_expiry { expiries.fold(world.genesis.epochs[0].expires_at, u64::max) } else { 0 }
    }

    /// After trade, wallets are left alone so that they can be counted at rest. If that takes long, a user who looks after
    /// coins still runs the wallet for those that are near their end.
    pub(super) fn has_coins_to_look_after(&mut self, user: usize, world: &World) -> bool {
        let (person, time) = (&mut self.users[user], world.log().view().time);
        let is_due = self.has_expiry
            && person.looks_after_coins
            && [Stage::Returning, Stage::Settling].contains(&self.stages[user]);
        if !is_due || person.wallet.is_none() {
            return false;
        }
        let last_third = time + 1..time + world.setup.schedule.spendable / 3;
        let is_overdue = |(_, order): &(Key, Order)| matches!(order.task, Task::Pay(Payment { deadline: Some(deadline), payout: None, .. }) if deadline <= time);
        person.view.coins.iter().any(|coin| last_third.contains(&self.expiries[&coin.id]))
            || person.shop(|shop| shop.unsettled()).is_ok_and(|unsettled| unsettled.iter().any(is_overdue))
    }

    /// Whether a wallet that is about to be counted has coins that have expired since it was last run. A real `balance`
    /// asks the bank first.
    pub(super) fn has_unseen_expiry(&self, user: usize, world: &World) -> bool {
        let person = &self.users[user];
        let unseen = person.caught_up_at..=world.log().view().time;
        let mut coins = person.view.coins.iter();
        [Stage::Returning, Stage::Settling].contains(&self.stages[user])
            && coins.any(|it| unseen.contains(&self.expiries[&it.id]))
    }

    /// Begins a user's next stage. Nothing may be lacking.
    pub(super) fn advance(&mut self, user: usize, world: &mut World) -> Result<(), Violation> {
        let stage = self.stages[user];
        self.stages[user] = match stage {
            Stage::Trading => {
                self.come_back(user, world);
                Stage::Returning
            }
            Stage::Returning | Stage::Settling if self.settle_listed(user)? => Stage::Settling,
            Stage::Returning | Stage::Settling => {
                let events = self.read(user, |shop| shop.events(None, usize::MAX))?;
                self.payable.insert(user, judge::count(self, user, &events, world)?);
                self.users[user].errands.push(Errand::new(Job::SendAll));
                self.is_payees_turn = self.payable.len() == USERS && self.ask_as_past_payees(world);
                Stage::Proving
            }
            Stage::Proving | Stage::Over => Stage::Over,
        };
        Ok(())
    }

    fn come_back(&mut self, user: usize, world: &mut World) {
        let spends = self.swaps.committed(world);
        let person = &mut self.users[user];
        if self.has_expiry && !person.looks_after_coins && person.losses.is_empty() && world.random.percent(30) {
            person.losses_due.push_back(Backup::Words);
        }
        if person.last_backup() == Some(Backup::Snapshot) {
            // A wallet must find out by itself once it uses a coin that its lost self has spent, or its keyset has been
            // replaced. If neither will happen, nothing can tell it, and the user asks for a scan.
            let coins = person.view.coins.iter();
            let will_collide =
                coins.filter(|coin| coin.amount * 1000 > world.setup.fee_ppk).any(|it| spends.of(it).is_some());
            let (view, lost_at) = (world.log().view(), person.losses.last().map_or(0, |(at, _)| at.as_secs()));
            let has_rotated = ((world.wall_clock() - world.now()).as_secs() + lost_at + 1..view.time - 1)
                .contains(&view.active_epoch().starts_at);
            person.errands.push(Errand::new(if will_collide || has_rotated { Job::SendAll } else { Job::Rescan }));
        }
        person.catch_up(true, world);
    }

    /// Returns whether the wallet still listed a payment.
    fn settle_listed(&mut self, user: usize) -> Result<bool, Violation> {
        let mut listed = self.read(user, |shop| shop.unsettled())?;
        listed.retain(|(_, order)| matches!(order.task, Task::Pay(Payment { payout: None, .. })));
        self.users[user].errands.extend(listed.iter().map(|(key, _)| Errand::new(Job::SettleListed(*key))));
        Ok(!listed.is_empty())
    }

    /// Whether a user who neglects the wallet has had coins expire between the count and the proof. They need none.
    pub(super) fn excuse_neglect(&mut self, user: usize, world: &World) -> bool {
        self.stages[user] == Stage::Proving
            && !self.users[user].looks_after_coins
            && self.payable.get_mut(&user).is_some_and(|it| it.drop_expired(&self.expiries, world))
    }

    pub(super) fn finish_sending_all(&mut self, user: usize, token_value: u128) {
        if self.stages[user] == Stage::Proving {
            self.proven[user] = Some(token_value);
        }
    }
}
