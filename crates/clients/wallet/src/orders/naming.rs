//! Using up names at the bank when no payment's or sale's own swap can, so that every copy of the wallet learns of a decision.
//!
//! The names go on a swap of the shop's smallest coins for new ones.

use super::events::Sums;
use super::order::digest;
use super::purse::fewest_coins;
use super::question::{Heard, Step};
use super::shop::Job;
use super::{Ending, Error, EventKind, Key, Obstacle, Order, Shop, Task};
use crate::Swap;
use crate::invoice::id_of;
use tallow_cashu::token::Coin;
use tallow_cashu::{Code, Digest, Sale, SaleId, SaleNames};

/// Where the [order](super::Task::Naming) is filed that uses up names for another.
pub fn naming_key(order: Key) -> Key {
    Key::Out(id_of(&[b"naming", &order.id().0]))
}

impl Job {
    /// The refusal of its last swap of the purse's coins, unless other coins or a look at its names would mend that.
    pub fn lasting_obstacle(&self) -> Option<Obstacle> {
        let passing = [Code::KeysetExpired, Code::KeysetUnknown, Code::SaleCollected];
        self.objection().filter(|it| !passing.iter().any(|code| it.is(*code))).cloned().map(Obstacle::Bank)
    }
}

impl Shop<'_> {
    /// Starts to tell every copy of the wallet that a caller's credential, which has this digest, is replaced.
    pub fn note_replaced(&mut self, credential: &Digest) -> Result<(), Error> {
        let name = self.seed().replaced_name(credential);
        let order = Order::new(None, self.memory.facts.now(), Task::Naming(vec![name]));
        self.file(self.replacement(credential), order)
    }

    /// Where that order is filed. It ends without telling anybody if the shop has no coin.
    pub fn replacement(&self, credential: &Digest) -> Key {
        Key::Out(id_of(&[b"replaced", &self.seed().replaced_name(credential).0]))
    }

    /// Whether any copy has [said so](Self::note_replaced). The bank is asked once after the shop is opened, and until it
    /// has answered this is [not ready](Error::NotReady).
    pub fn is_replaced(&mut self, credential: &Digest) -> Result<bool, Error> {
        if let Some((_, is_replaced)) = self.memory.credential.filter(|(known, _)| known == credential) {
            return Ok(is_replaced);
        }
        let is_replaced = self.are_used(vec![self.seed().replaced_name(credential)])? == [true];
        self.memory.credential = Some((*credential, is_replaced));
        Ok(is_replaced)
    }

    /// Saves a swap that has these names. It returns only what stands in the way of that.
    pub(super) fn save_naming_swap(
        &mut self,
        key: Key,
        names: &[SaleId],
        job: &mut Job,
        heard: &mut Heard,
    ) -> Step<Obstacle> {
        if let Some(obstacle) = job.lasting_obstacle() {
            return Ok(obstacle);
        }
        let inputs = match self.reserve(key, names[0], 1, job, heard)? {
            Ok(inputs) => inputs,
            Err(obstacle) => return Ok(obstacle),
        };
        let outputs = self.outputs(&fewest_coins(self.keysets().net(&inputs)?), false)?;
        let last = self.seed().inputs_name(names[names.len() - 1], &digest(&inputs));
        let sale = Some(SaleNames { first: Sale::lasting(names[0]), more: [&names[1..], &[last]].concat() });
        let swap = Swap { sale, ..Swap::new(inputs.iter().map(Coin::to_input).collect(), outputs) };
        Err(self.save_swap(job, swap, heard))
    }

    /// Returns whether the order had such a swap, and that has cleared.
    pub(super) fn finish_naming_swap(&mut self, key: Key, job: &mut Job, heard: &mut Heard) -> Step<bool> {
        let Some(bought) = self.finish_swap(job, heard, 0)? else { return Ok(false) };
        self.record(key, &job.order, EventKind::Refreshed, Sums::new(bought.kept, bought.fee))?;
        Ok(!bought.is_unproven)
    }

    pub(super) fn use_up(&mut self, key: Key, names: &[SaleId], job: &mut Job, heard: &mut Heard) -> Step<Ending> {
        if self.finish_naming_swap(key, job, heard)? || heard.is_used(names)? {
            return Ok(Ending::Cleared { amount: 0, by_copy: false });
        }
        self.save_naming_swap(key, names, job, heard).map(Ending::NotStarted)
    }
}
