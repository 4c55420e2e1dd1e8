//! Deals: the things that a wallet does, each a small state machine that asks the bank one question at a time.
//!
//! A swap is saved before it is sent, and kept for as long as it may have committed or still may. That one rule is why a
//! wallet can be killed at any step, and why it never has two swaps of the same coins in doubt. Any other question changes
//! nothing at the bank, and may be dropped.

mod batch;
mod means;
mod payment;
mod probe;
mod question;
mod receive;
mod reclaim;
mod scan;

use batch::Batch;
pub use means::Means;
pub use payment::Payment;
pub use probe::Probe;
pub use question::{Question, Reply};
pub use receive::{MAY_BE_PAID, OtherPayment, Prospect, RECALLED, Receive, Received, ShortLock};
pub use reclaim::Reclaim;
pub use scan::{Cause, Scan};

use crate::counters::Purpose;
use crate::purse::{Purse, value};
use crate::{Error, Evidence, Id, Refused, Swap};
use serde::{Deserialize, Serialize};
use tallow_cashu::token::{Coin, Token};
use tallow_client::Source;

/// Where a deal stands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Not known yet. The wallet keeps asking, also after a restart.
    Open,
    /// A payment's token is ready to hand over. Who gets the coins is open until the payment is settled.
    Handed(Token),
    /// Final.
    Closed(Closing),
}

/// How a deal ended. It never changes, except that a scan or a [false start](Self::is_false_start) can be begun again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Closing {
    /// The coins received, refreshed or restored are in the wallet.
    Cleared {
        /// Their value. A scan gives that of all the wallet's coins that have not expired.
        amount: u128,
    },
    /// The wallet will never have these coins.
    Refused {
        /// Why.
        refusal: Refused,
        /// Who has them, if they are spent.
        evidence: Evidence,
    },
    /// A payment was never made, so the wallet keeps its coins. Or a [frozen token](Self::is_frozen_token) was not taken.
    NotPaid {
        /// Why.
        reason: String,
    },
    /// This folder has no token for the payment, but another copy of the wallet may have made one. Only the payee can tell.
    Untraced,
    /// A swap of a token's coins had no answer until their keyset was archived. Its outputs are signed and in the wallet,
    /// but any folder may be a snapshot, whose lost self bought them with other money. Only the other party can tell.
    Unproven,
    /// A payment's coins are back, and its token is refused for ever.
    Back {
        /// Their value, less the fee.
        amount: u128,
    },
    /// Another spend has a payment's coins.
    Taken {
        /// Which spend.
        evidence: Evidence,
        /// The value that came back, if that spend took only some of them.
        back: u128,
    },
}

impl Closing {
    /// Whether a token was left alone because its coins are frozen. Give it again after a thaw.
    pub fn is_frozen_token(&self) -> bool {
        matches!(self, Self::NotPaid { reason } if reason == receive::FROZEN)
    }

    /// Whether a payment failed before it had a token, and not by its user's wish, so that it may be tried again.
    pub fn is_false_start(&self) -> bool {
        matches!(self, Self::NotPaid { reason } if reason != payment::CALLED_OFF)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Deal {
    pub task: Task,
    /// What the bank is being asked, and the round that an answer must belong to.
    pub asked: Option<(u64, Question)>,
    pub closing: Option<Closing>,
    /// A swap that may still commit, while another question goes first: a payment's [race](Payment::race), or a copy's look.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    shelved: Option<(u64, Question)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Task {
    Pay(Box<Payment>),
    Receive(Box<Receive>),
    Refresh(Reclaim),
    #[serde(alias = "Restore")]
    Scan(Scan),
    Probe(Probe),
}

/// What a deal does next.
pub enum Move {
    Ask(Question),
    /// Nothing, until the user says more.
    Rest,
    Close(Closing),
}

impl Deal {
    pub fn new(task: Task) -> Self {
        Self { task, asked: None, closing: None, shelved: None }
    }

    /// Whether there is nothing for the wallet to do, so that the deal can move to a file of its own.
    pub fn is_at_rest(&self) -> bool {
        self.closing.is_some() || matches!(&self.task, Task::Pay(payment) if payment.handed().is_some())
    }

    /// The wallet's own coins that it holds while it waits for the bank.
    pub fn own_coins(&self) -> &[Coin] {
        match &self.task {
            _ if self.closing.is_some() => &[],
            Task::Pay(payment) => &payment.inputs,
            Task::Refresh(reclaim) => &reclaim.coins,
            Task::Receive(_) | Task::Scan(_) | Task::Probe(_) => &[],
        }
    }

    /// Their value.
    pub fn tied_up(&self) -> u128 {
        value(self.own_coins())
    }

    /// Whether it swaps coins that nobody else holds, so that its swap will be signed or give its counters back.
    pub fn swaps_own_coins(&self) -> bool {
        match &self.task {
            Task::Pay(payment) => payment.is_making() || self.swap().is_some() && !payment.is_unsettled(),
            Task::Refresh(reclaim) => !reclaim.coins.is_empty(),
            Task::Receive(_) | Task::Scan(_) | Task::Probe(_) => false,
        }
    }

    /// Whether it will say who got a token, by a swap whose outputs another swap could have too.
    pub fn has_token_at_stake(&self) -> bool {
        let is_unique = self.swap().is_some_and(|swap| swap.outputs.iter().any(|it| it.source == Source::Random));
        match &self.task {
            Task::Pay(payment) => payment.is_unsettled() && !is_unique,
            Task::Receive(receive) => receive.invoice_of_outputs().is_some() || !is_unique,
            Task::Refresh(_) | Task::Scan(_) | Task::Probe(_) => false,
        }
    }

    /// The swap that it has in flight.
    pub fn swap(&self) -> Option<&Swap> {
        if let Some((_, Question::Swap(swap))) = &self.asked { Some(swap) } else { None }
    }

    /// That swap, and any that is shelved.
    pub fn swaps_in_doubt(&self) -> impl Iterator<Item = &Swap> {
        let swap = |asked| if let &(_, Question::Swap(ref swap)) = asked { Some(swap) } else { None };
        self.asked.iter().chain(&self.shelved).filter_map(swap)
    }

    /// Has a copy of the folder ask about a token before it repeats the swap. If the coins are unspent even now, the
    /// original has not reported them.
    pub fn look_before_repeating(&mut self, round: u64) {
        if let Task::Receive(receive) = &self.task
            && self.swaps_in_doubt().next().is_some()
        {
            // A look that an earlier copy began must count from this one's round.
            let asked = self.asked.replace((round, Question::status(receive.coins.clone(), false)));
            self.shelved = self.shelved.take().or(asked);
        }
    }

    /// Whether its swap must wait for a thaw or for a locktime, so that repeating it now is of no use.
    pub fn is_blocked(&self, purse: &Purse, time: u64) -> bool {
        let Some((_, question @ Question::Swap(_))) = &self.asked else { return false };
        let opens_at = match &self.task {
            Task::Pay(payment) => payment.opens_at(),
            Task::Receive(receive) => receive.opens_at.unwrap_or(0),
            Task::Refresh(_) | Task::Scan(_) | Task::Probe(_) => 0,
        };
        // The bank refuses outputs of a keyset that has been replaced, frozen or not.
        let outputs = question.output_keyset().filter(|id| purse.keysets[id].info.active);
        let mut keysets = question.input_keysets().into_iter().chain(outputs);
        time < opens_at || keysets.any(|id| purse.keysets[&id].info.frozen)
    }

    /// Ends a question that only a restore could answer, if its outputs' keyset is gone. Says whether it did.
    pub fn drop_unanswerable(&mut self, purse: &mut Purse, time: u64) -> bool {
        let is_gone = |(_, it): &&(u64, Question)| it.output_keyset().is_some_and(|id| purse.keysets[&id].is_gone());
        match self.asked.as_ref().filter(is_gone) {
            Some((_, Question::Restore(_))) => self.asked = None,
            // Whatever it bought has expired too.
            Some((_, swap)) if purse.any_archived(swap.input_keysets().into_iter(), time) => {
                self.hear(Reply::long_expired(), purse);
            }
            _ => return false,
        }
        true
    }

    /// The secrets of the coins that it holds or is waiting for.
    pub fn secrets(&self) -> Vec<String> {
        let coins = match &self.task {
            Task::Pay(payment) => payment.coins(),
            Task::Receive(receive) => &receive.coins,
            Task::Refresh(reclaim) => &reclaim.coins,
            Task::Scan(_) | Task::Probe(_) => &[],
        };
        let outputs = self.swaps_in_doubt().flat_map(|swap| &swap.outputs);
        coins.iter().map(|coin| &coin.secret).chain(outputs.map(|output| &output.secret)).cloned().collect()
    }

    /// Whether `reply` shows that another copy of the wallet has been at work: a coin that it took for its own is
    /// spent, or a swap that it took for new had been made before. A coin that the purse knows to be spent is no news.
    pub fn is_surprised_by(&self, reply: &Reply, purse: &Purse) -> bool {
        let expected = |coins: &[Coin]| coins.iter().filter(|coin| !purse.spent.contains(&coin.secret)).count();
        match (&self.task, reply) {
            (Task::Pay(payment), Reply::Status { unspent, .. }) => unspent.len() < expected(&payment.inputs),
            (Task::Refresh(reclaim), Reply::Status { unspent, .. }) => unspent.len() < expected(&reclaim.coins),
            (Task::Receive(receive), Reply::Swapped(_)) => receive.was_spent,
            _ => false,
        }
    }

    /// Forgets that its coins were found unspent, if it has not acted on that yet. A copy of the wallet may have.
    pub fn look_again(&mut self) {
        match &mut self.task {
            _ if self.asked.is_some() => {}
            Task::Pay(payment) => payment.look_again(),
            Task::Receive(receive) => receive.look_again(),
            Task::Refresh(_) | Task::Scan(_) | Task::Probe(_) => {}
        }
    }

    /// Decides the next move, which takes effect once the deal is saved. An error changes nothing.
    pub fn plan(&mut self, id: Id, means: &mut Means, round: u64) -> Result<(), Error> {
        let next = match &mut self.task {
            Task::Pay(payment) => payment.plan(id, means)?,
            Task::Receive(receive) => receive.plan(means)?,
            Task::Refresh(reclaim) => match reclaim.plan(means, Purpose::Own, &[])? {
                Some(question) => Move::Ask(question),
                None => Move::Close(reclaim.close_refresh(means)),
            },
            Task::Scan(scan) => scan.plan(means)?,
            Task::Probe(probe) => probe.plan(means),
        };
        match next {
            Move::Ask(question) => self.asked = Some((round, question)),
            Move::Rest => {}
            Move::Close(closing) => self.closing = Some(closing),
        }
        Ok(())
    }

    /// Drops a question that the bank has left unanswered, if it changes nothing there and the deal has an easier one.
    /// Says whether it did.
    pub fn ask_less(&mut self, purse: &Purse, time: u64) -> bool {
        let has_easier = match (&mut self.task, &self.asked) {
            (
                Task::Scan(Scan { batch, .. }) | Task::Probe(Probe { batch, .. }),
                Some((_, Question::Restore(asked))),
            ) => batch.shrink(asked.len()),
            (Task::Pay(payment), Some((_, Question::Status { .. }))) => payment.skip_look(purse, time),
            _ => false,
        };
        self.asked.take_if(|_| has_easier).is_some()
    }

    /// Races a payment's unanswered swap, if a freeze holds it up. Says whether it does.
    pub fn race_if_frozen(&mut self, means: &mut Means, round: u64) -> bool {
        let is_alone = self.swap().is_some() && self.shelved.is_none();
        let Task::Pay(payment) = &mut self.task else { return false };
        let Some(rival) = is_alone.then(|| payment.race(means)).flatten() else { return false };
        self.shelved = self.asked.replace((round, Question::Swap(rival)));
        true
    }

    /// Takes in the final answer to its question.
    pub fn hear(&mut self, reply: Reply, purse: &mut Purse) {
        let answered = self.asked.take().map_or(0, |(round, _)| round);
        if let Some((round, Question::Swap(swap))) = self.shelved.take() {
            match (&mut self.task, reply) {
                (Task::Pay(payment), Reply::Swapped(coins)) => {
                    purse.give_back(&swap.outputs);
                    return payment.start_again(coins, purse);
                }
                (Task::Pay(payment), reply) => {
                    payment.has_lost_race = !matches!(reply, Reply::Refused { try_other_outputs: true, .. });
                }
                (Task::Receive(receive), Reply::Status { unspent, .. }) if !unspent.is_empty() => {
                    receive.round = answered;
                }
                _ => {}
            }
            self.asked = Some((round, Question::Swap(swap)));
            return;
        }
        match &mut self.task {
            Task::Pay(payment) => payment.hear(reply, purse),
            Task::Receive(receive) => receive.hear(reply, purse),
            Task::Refresh(reclaim) => reclaim.hear(reply, purse),
            Task::Scan(scan) => scan.hear(reply, purse, answered),
            Task::Probe(probe) => probe.hear(),
        }
    }
}
