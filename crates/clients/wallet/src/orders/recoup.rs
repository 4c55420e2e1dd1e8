//! What a shop does once the bank has revoked stolen keys.
//!
//! A blinding factor ties a coin to the swap that made it, so it is shown only for a keyset that is listed as revoked.

use super::purse::key_of;
use super::question::{Heard, Pause, Question, Step};
use super::shop::Job;
use super::{Ending, Error, Key, Order, Payment, Shop, Task};
use crate::Output;
use tallow_cashu::token::Coin;
use tallow_cashu::{Backing, Point, Proof, Spent};

impl Shop<'_> {
    /// What would recoup an input of this task's, if the shop has its factor.
    fn recoup_of(&self, input: &Proof, task: &Task) -> Option<Backing> {
        let token = match task {
            Task::Pay(Payment { token, .. }) => token,
            Task::Receive(receive) => &receive.coins,
            _ => &Vec::new(),
        };
        let key = (input.id, input.secret.clone());
        let own = self.memory.purse.get(&key).and_then(|kept| kept.coin.recoup());
        own.or_else(|| token.iter().find(|coin| key_of(coin) == key).and_then(Coin::recoup))
    }

    /// Gives each input of a revoked keyset its factor.
    pub(super) fn add_factors(&self, inputs: &mut [Proof], task: &Task) {
        for input in inputs.iter_mut().filter(|input| self.keysets()[input.id].info.revoked) {
            input.backing = self.recoup_of(input, task).unwrap_or(input.backing);
        }
    }

    /// Takes the bank's word that one of these inputs is revoked and lacked its factor. Returns whether that can be mended.
    pub(super) fn learn_of_revocation(&mut self, inputs: &[Proof], task: &Task) -> bool {
        let bare = || inputs.iter().filter(|input| input.backing.factor().is_none());
        // A coin of the purse that has no factor is not chosen again.
        let is_mendable = |input: &Proof| self.recoup_of(input, task).is_some() || self.is_in_purse(input);
        let can_mend =
            bare().any(is_mendable) && bare().all(|it| is_mendable(it) || !self.keysets()[it.id].info.revoked);
        if !std::mem::replace(&mut self.memory.facts.awaits_revocation, true) {
            self.relist();
        }
        can_mend
    }

    fn is_in_purse(&self, input: &Proof) -> bool {
        self.memory.purse.get(&(input.id, input.secret.clone())).is_some()
    }

    /// After a recoup was called invalid, sets aside the purse's coins whose outputs an accepted loss has taken, so that they
    /// hold up no others. Returns whether there were any.
    pub(super) fn set_aside_untraceable(&mut self, inputs: &[Proof], heard: &Heard) -> Step<bool> {
        let origin = |it: &Proof| Some(Output::new(it.id, it.amount, it.secret.clone(), it.backing.factor()?.0));
        let origins = Vec::from_iter(inputs.iter().filter(|input| self.is_in_purse(input)).filter_map(origin));
        let mut lost = Vec::new();
        for Output { message, secret, .. } in &origins {
            let of_keyset = || origins.iter().filter(|it| it.message.id == message.id).cloned().collect();
            let found = heard.restored.get(&message.id).ok_or_else(|| Pause::ask(Question::Restore(of_keyset())))?;
            lost.extend(found.iter().all(|(_, coin)| coin.secret != *secret).then(|| (message.id, secret.clone())));
        }
        lost.iter().for_each(|key| self.memory.purse.drop_factor(key));
        Ok(!lost.is_empty())
    }

    /// The latest of the bank's keys for receipts that it has met. Any earlier one is a thief's.
    pub fn receipt_key(&self) -> Point {
        self.memory.stored.successor.unwrap_or(self.settings().receipt_key)
    }

    /// Has the bank asked again for the receipts of a payment that was taken, since their key may have been revoked. The
    /// payment is [working](super::Standing::Working) meanwhile.
    pub fn renew_evidence(&mut self, key: Key) -> Result<(), Error> {
        if !self.memory.jobs.contains_key(&key)
            && let Some(order @ Order { ending: Some(Ending::Taken { .. }), .. }) = self.order(key)?
        {
            self.memory.start(key, order.clone(), Some(order));
        }
        Ok(())
    }

    /// A receipt stays if the bank no longer gives one for that spend.
    pub(super) fn renew_receipts(&self, job: &mut Job, heard: &Heard) -> Step<Option<Ending>> {
        let mut coins = job.payment().token.clone();
        coins.retain(|coin| {
            self.keysets().0.get(&coin.id).is_some_and(|entry| !entry.is_gone() && !entry.is_withheld())
        });
        let fresh = heard.look(&coins, true)?.receipts();
        if let Some(Ending::Taken { spends, .. }) = &mut job.order.ending {
            for old in spends {
                fresh
                    .iter()
                    .find(|new| new.receipt.digest() == old.receipt.digest())
                    .inspect(|new| old.clone_from(new));
            }
        }
        Ok(job.order.ending.clone())
    }

    /// Follows the keys in receipts that have been checked against [`Self::receipt_key`].
    pub(super) fn follow_successors<'a>(&mut self, states: impl Iterator<Item = &'a Spent>) {
        let chains = states.filter_map(|spent| Some(&spent.receipt.as_ref()?.successors));
        if let Some(latest) = chains.max_by_key(|chain| chain.len()).and_then(|chain| chain.last()) {
            self.memory.stored.successor = Some(latest.key);
        }
    }
}
