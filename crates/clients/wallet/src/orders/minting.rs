//! Turning a paid quote into coins (NUT-04), for a deposit or for the refund of a rejected payout.

use super::events::Sums;
use super::keysets::value;
use super::purse::{Belief, fewest_coins};
use super::question::{Funding, Heard, Pause, Question, Step};
use super::shop::Job;
use super::{Ending, EventKind, Key, Reason, Shop};
use crate::{Output, Swap};
use tallow_cashu::token::Coin;
use tallow_cashu::treasury::MintQuote;
use tallow_cashu::{BlindedMessage, Code, KeysetId};

impl Shop<'_> {
    /// Sees the order's saved mint through. Returns `None` if it has none, or the bank has refused it.
    pub(super) fn finish_mint(
        &mut self,
        key: Key,
        quote: MintQuote,
        kind: EventKind,
        job: &mut Job,
        heard: &mut Heard,
    ) -> Step<Option<Ending>> {
        if let (Some(swap), Some(Err(_)), Some(_)) = (&job.order.swap, &heard.reply, quote.pubkey) {
            let signed = &mut job.order.signed_outputs;
            let is_new = |output: &&Output| signed.iter().all(|known| known.secret != output.secret);
            signed.extend(swap.outputs.iter().filter(is_new).cloned().collect::<Vec<_>>());
        }
        if self.finish_swap(job, heard, 0)?.is_none() {
            return Ok(None);
        }
        self.note_minted(key, quote, kind, job).map(Some)
    }

    /// Saves the mint of a quote that is paid, or ends the order of one that cannot be minted. Returns `None` while it is unpaid.
    pub(super) fn mint(
        &mut self,
        key: Key,
        quote: MintQuote,
        funding: Funding,
        kind: EventKind,
        job: &mut Job,
        heard: &mut Heard,
    ) -> Step<Option<Ending>> {
        let amount = quote.amount;
        match funding {
            Funding::Cancelled => Ok(Some(Ending::Refused(Reason::Cancelled))),
            Funding::Minted => {
                if value(&self.take_moved_outputs(job, heard)?) == u128::from(amount) {
                    return self.note_minted(key, quote, kind, job).map(Some);
                }
                self.suspect();
                // Only a copy of the wallet knows a quote or a key that the seed derives. Any other quote may have been shown
                // to a stranger, except by a server, which shows none.
                let is_derived = quote.pubkey.is_some()
                    || quote == self.seed().unlocked_quote(key.id(), amount)
                    || kind == EventKind::Returned && job.order.refund_to_show().is_none();
                let is_server = self.memory.stored.reach > super::REACH;
                if !is_derived && !is_server {
                    return Ok(Some(Ending::Refused(Reason::Minted)));
                }
                self.record(key, &job.order, kind, Sums::by_copy(amount, Some(0)))?;
                Ok(Some(Ending::Cleared { amount, by_copy: true }))
            }
            // The money is owed whatever the bank has said of a mint, so the next check tries again.
            Funding::Paid if job.objection().is_none() => {
                let room = self.memory.stored.reach - u64::from(amount.count_ones());
                self.keysets().active()?.counters.choose(amount.count_ones() as usize, room).ok_or(Pause::Wait)?;
                let swap = Swap::new(Vec::new(), self.outputs(&fewest_coins(amount), false)?);
                Err(self.save_swap(job, swap, heard))
            }
            // After a revocation the bank mints no quote without a key, and its operator must repay the money.
            Funding::Paid if job.objection().is_some_and(|it| it.is(Code::PubkeyInvalid)) => {
                Ok(job.objection().map(|refusal| Ending::Refused(Reason::of(refusal))))
            }
            Funding::Paid | Funding::Unpaid => Ok(None),
        }
    }

    fn note_minted(&mut self, key: Key, quote: MintQuote, kind: EventKind, job: &mut Job) -> Step<Ending> {
        job.order.signed_outputs.clear();
        self.record(key, &job.order, kind, Sums::new(quote.amount, 0))?;
        Ok(Ending::Cleared { amount: quote.amount, by_copy: false })
    }

    /// Looks for the outputs of the order's refused mints under other keysets, and keeps the coins that it finds.
    ///
    /// NUT-20's signature covers no keyset, so whoever carried a mint can send it again once another keyset is active.
    /// No restore from the words finds those coins, so they are swapped at once.
    fn take_moved_outputs(&mut self, job: &mut Job, heard: &Heard) -> Step<Vec<Coin>> {
        let signed = &job.order.signed_outputs;
        let Some(oldest) = signed.iter().map(|output| self.keysets()[output.message.id].expiry()).min() else {
            return Ok(Vec::new());
        };
        if !std::mem::replace(&mut job.has_made_sure, true) {
            self.relist();
        }
        if !self.knows_all_keysets() {
            if self.is_informed() {
                self.relist();
            }
            return Err(Pause::Wait);
        }
        let later = self.keysets().0.values().filter(|it| it.is_listed && it.has_keys && it.expiry() >= oldest);
        let mut coins = Vec::new();
        for id in later.map(|entry| entry.info.id) {
            let outputs = moved_to(id, signed);
            if !outputs.is_empty() {
                let found = heard.restored.get(&id).ok_or_else(|| Pause::ask(Question::Restore(outputs)))?;
                coins.extend(found.iter().map(|(_, coin)| coin.clone()));
            }
        }
        coins.iter().try_for_each(|coin| self.keep(coin.clone(), Belief::Doubted, true))?;
        Ok(coins)
    }
}

/// The outputs of other keysets, as they are once they have been moved to this one.
fn moved_to(id: KeysetId, outputs: &[Output]) -> Vec<Output> {
    let others = outputs.iter().filter(|output| output.message.id != id);
    others.map(|output| Output { message: BlindedMessage { id, ..output.message }, ..output.clone() }).collect()
}
