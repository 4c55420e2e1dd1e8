//! The spends that the bank has lost with an excuse, and the answers that can therefore not be judged.
//!
//! The observer decides what is excused, and fails the run at any other loss. Here, an answer is passed over only as
//! far as it is about a serial, an output or a quote of such a spend. All else must agree with the surviving log.

use crate::World;
use crate::crowd::Crowd;
use crate::crowd::history::{Booking, Input, Name, Output, Spend};
use std::collections::BTreeSet;
use std::time::Duration;
use tallow_cashu::{Code, Digest, KeysetId, Point, SaleId};
use tallow_protocol::EpochState;
use tallow_wallet::Refused;

#[derive(Default)]
pub(super) struct Lost {
    pub spends: BTreeSet<usize>,
    pub serials: BTreeSet<Point>,
    pub outputs: BTreeSet<Name>,
    pub sales: BTreeSet<SaleId>,
    pub quotes: BTreeSet<Digest>,
    pub payments: BTreeSet<String>,
    /// The numbers that lost entries gave to payouts.
    pub payouts: BTreeSet<u64>,
    /// The steps in the lives of keysets that were undone, with when each had committed.
    steps: Vec<(KeysetId, EpochState, Duration)>,
    /// Whether a change of the treasury's keys is lost, so that a key may have been refused for a while.
    pub has_key_change: bool,
    /// When a revocation committed that is lost, so that a coin may have needed its factor only for a while.
    pub revoked_at: Option<Duration>,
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
            lost.sales.extend(spend.sale.map(|sale| sale.name));
            lost.quotes.extend(quote(spend));
            lost.payments.extend(spend.form.report().map(|report| report.payment.clone()));
        }
        for (epoch, at) in world.observer.tree.undone_steps() {
            let keysets = crowd.keysets.known.iter().filter(|it| it.info.final_expiry == Some(epoch.expires_at));
            lost.steps.extend(keysets.map(|keyset| (keyset.info.id, epoch.state, at)));
        }
        lost.payouts = world.observer.tree.lost_payouts();
        lost.has_key_change = world.observer.tree.has_lost_key_change();
        lost.revoked_at = world.observer.tree.lost_revocation();
        lost.has_gaps = !world.log().ledger().losses.is_empty();
        lost.reuses_numbers = !lost.quotes.is_empty() && world.observer.has_unnoticed_loss();
        lost
    }

    /// Whether the refusal was true of one of the keysets before a step was undone, or has become true by that.
    pub fn explains(&self, refused: &Refused, inputs: &[KeysetId], outputs: &[KeysetId], at: Duration) -> bool {
        self.steps.iter().filter(|(.., committed_at)| *committed_at <= at).any(|(id, state, _)| {
            let (is_input, is_output) = (inputs.contains(id), outputs.contains(id));
            refused.is(Code::KeysetUnknown) && *state == EpochState::Issuing && (is_input || is_output)
                || refused.is(Code::KeysetInactive) && *state >= EpochState::Retired && is_output
                || refused.is(Code::KeysetExpired) && *state >= EpochState::Expired && is_input
        })
    }

    /// The same for a query, which is refused only for a keyset that is not known.
    pub fn explains_unknown(&self, refused: &Refused, keysets: &[KeysetId], at: Duration) -> bool {
        refused.is(Code::KeysetUnknown) && self.explains(refused, keysets, &[], at)
    }

    /// Whether the input is recouped, and the spend that paid for it is lost.
    pub fn has_origin_of(&self, input: &Input) -> bool {
        origin(input).is_some_and(|name| self.outputs.contains(&name))
    }

    /// Whether the spend is lost, or is a rival of one that is.
    pub fn touches(&self, spend: &Spend) -> bool {
        spend.inputs.iter().any(|Input { y, .. }| self.serials.contains(y))
            || spend.outputs.iter().any(|output| self.outputs.contains(&output.name()))
            || spend.sale.is_some_and(|sale| self.sales.contains(&sale.name))
            || quote(spend).is_some_and(|quote| self.quotes.contains(&quote))
            || spend.form.report().is_some_and(|report| self.payments.contains(&report.payment))
    }
}

/// The output that a recouped input names as its origin.
pub(super) fn origin(Input { proof, .. }: &Input) -> Option<Name> {
    let b = tallow_curve::wallet::blind(proof.secret.as_bytes(), &proof.backing.factor()?.0)?;
    Some((proof.id, tallow_cashu::Hex(b)))
}

fn quote(spend: &Spend) -> Option<Digest> {
    spend.form.booking().map(|(Booking::Paid(it) | Booking::Minted(it) | Booking::Melted(it))| it)
}
