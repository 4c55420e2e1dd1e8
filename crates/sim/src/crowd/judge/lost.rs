//! The spends that the bank has lost with an excuse, and the answers that can therefore not be judged.
//!
//! The observer decides what is excused, and fails the run at any other loss. Here, an answer is passed over only as
//! far as it is about a serial, an output or a quote of such a spend. All else must agree with the surviving log.

use crate::World;
use crate::crowd::Crowd;
use crate::crowd::history::{Booking, Input, Name, Output, Spend};
use std::collections::BTreeSet;
use tallow_cashu::{Digest, Point};

#[derive(Default)]
pub(super) struct Lost {
    pub spends: BTreeSet<usize>,
    pub serials: BTreeSet<Point>,
    pub outputs: BTreeSet<Name>,
    pub quotes: BTreeSet<Digest>,
    pub payments: BTreeSet<String>,
    /// Whether a command is lost, such as one that opened or retired a keyset.
    pub has_command: bool,
    /// Whether a change of the treasury's keys is lost, so that a key may have been refused for a while.
    pub has_key_change: bool,
    /// Whether the feeds may pass over numbers, as they do after an accepted loss.
    pub has_gaps: bool,
    /// Whether the feeds may give out a number again, because the bank did not know what it had lost.
    pub reuses_numbers: bool,
}

impl Lost {
    pub fn new(crowd: &Crowd, world: &World) -> Self {
        let (ids, mut lost) = (world.lost_spends(), Self::default());
        for (index, spend) in crowd.spends.iter().enumerate().filter(|(_, spend)| ids.contains(&spend.id)) {
            lost.spends.insert(index);
            lost.serials.extend(spend.inputs.iter().map(|input| input.y));
            lost.outputs.extend(spend.outputs.iter().map(Output::name));
            lost.quotes.extend(quote(spend));
            lost.payments.extend(spend.form.report().map(|report| report.payment.clone()));
        }
        lost.has_command = world.observer.has_lost_command();
        lost.has_key_change = world.observer.tree.has_lost_key_change();
        lost.has_gaps = !world.log().ledger().losses.is_empty();
        lost.reuses_numbers = !lost.quotes.is_empty() && world.observer.has_unnoticed_loss();
        lost
    }

    /// Whether the spend is lost, or is a rival of one that is.
    pub fn touches(&self, spend: &Spend) -> bool {
        spend.inputs.iter().any(|Input { y, .. }| self.serials.contains(y))
            || spend.outputs.iter().any(|output| self.outputs.contains(&output.name()))
            || quote(spend).is_some_and(|quote| self.quotes.contains(&quote))
            || spend.form.report().is_some_and(|report| self.payments.contains(&report.payment))
    }
}

fn quote(spend: &Spend) -> Option<Digest> {
    spend.form.booking().map(|(Booking::Paid(it) | Booking::Minted(it) | Booking::Melted(it))| it)
}
