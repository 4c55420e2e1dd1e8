//! An accepted loss after its recovery: what the amount does not cover, and raising it.

use crate::{Error, Procedure, Step, Survey};
use serde::Serialize;
use std::fmt;
use tallow_cashu::Hex;
use tallow_protocol::{Command, Context, FeedGap, Loss, NoJob};

/// What an operator must do about a hold on mints.
pub(crate) const MINTS_HELD: &str = "No deposit can be minted, since the loss may have taken its cancellation. Run `tallow \
    resume-mints` once your core system has sent its recent cancellations, rejections and reports again.";

pub(crate) const DRILL: &str = "This bank is a restore drill. It answers queries and retries, and records nothing, since any \
    coin that it signed would be money at the real bank.";

pub(crate) const UNCOVERED: &str = "The amount only limits how far keysets can be overdrawn. It does not cover lost payouts: \
    the coins of a payout that your core system has paid can be spent again, and no total of the bank shows that.";

/// Payout numbers that a recovery passed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct LostPayouts {
    /// The first of them. Release 0.2.0 did not record it.
    pub first: Option<u64>,
    /// The last of them.
    pub last: u64,
    /// Whether each was a payout, as the operator's `--last-payout` showed. Otherwise any of them may have been.
    pub is_exact: bool,
}

impl LostPayouts {
    /// Leaves out the gaps that have no number.
    pub(crate) fn list<'a>(gaps: impl Iterator<Item = &'a FeedGap>) -> Vec<Self> {
        let lost = |&FeedGap { after, overlaps, last, .. }| Self {
            first: after.map(|after| after + 1),
            last,
            is_exact: after.is_some() && !overlaps && !last.is_multiple_of(Loss::NUMBERS_PER_SECOND),
        };
        gaps.filter(|gap| gap.last > gap.after.unwrap_or(0)).map(lost).collect()
    }
}

impl fmt::Display for LostPayouts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.first, self.last, self.is_exact) {
            (Some(first), last, true) if first == last => write!(f, "number {first}"),
            (Some(first), last, true) => write!(f, "numbers {first} to {last}"),
            (Some(first), last, false) => write!(f, "any with a number from {first} to {last}"),
            (None, last, _) => write!(f, "any whose number the feed passes over, up to {last}"),
        }
    }
}

/// What the amount that is accepted for an unknown loss does not cover, in words for an operator.
pub(crate) fn describe_uncovered(lost: &[LostPayouts]) -> String {
    if lost.is_empty() {
        return format!("{UNCOVERED} None that your core system had saved is lost.");
    }
    let list = lost.iter().map(LostPayouts::to_string).collect::<Vec<_>>().join("; ");
    format!("{UNCOVERED} Lost payouts: {list}. Add them up from your own records.")
}

/// A line on the payouts that the core system may have passed over, if there are any.
pub(crate) fn describe_doubtful(count: usize) -> String {
    if count == 0 {
        return String::new();
    }
    format!(
        "\nDoubtful payouts: {count}. They were owed at the loss, and your core system may pass over them. \
         `tallow treasury doubtful --after NUMBER` lists those up to its last number: pay each whose quote it does not have."
    )
}

/// Raises the sum of all accepted losses on a running bank, and holds mints. It names the sum, so running it again changes nothing.
#[derive(Debug)]
pub struct RaiseLoss {
    sum: u128,
    is_dry_run: bool,
    /// The sum when it first looked.
    before: Option<u128>,
}

/// What came of a [`RaiseLoss`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Raised {
    /// The sum of all accepted losses before.
    pub before: u128,
    /// That sum now, or what it would be after a real run. It is `None` if the bank has had no loss.
    pub after: Option<u128>,
    #[serde(skip)]
    is_dry_run: bool,
}

impl RaiseLoss {
    /// Raises it to this sum, or only says what that would do.
    pub fn new(sum: u128, is_dry_run: bool) -> Self {
        Self { sum, is_dry_run, before: None }
    }
}

impl Procedure for RaiseLoss {
    type Output = Raised;

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<Raised>, Error> {
        let Some((_, leader)) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        let (accepted, is_dry_run) = (leader.ledger.losses_accepted(), self.is_dry_run);
        let before = *self.before.get_or_insert(accepted);
        // The limit is also what stops forged coins, so a recovery that is run needlessly must not lift it. A loss that
        // no recovery noticed shows as an overdraft.
        if leader.ledger.losses.is_empty() && !leader.has_refused_overdraft {
            return Ok(Step::Done(Raised { before, after: None, is_dry_run }));
        }
        if accepted >= self.sum || is_dry_run {
            return Ok(Step::Done(Raised { before, after: Some(accepted.max(self.sum)), is_dry_run }));
        }
        bank.propose(Command::AcceptLoss { sum: self.sum, hold: Hex(cx.random.u64(..).to_le_bytes()) }, cx);
        Ok(Step::waiting("committing the higher amount"))
    }
}

impl fmt::Display for Raised {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let before = self.before;
        match self.after {
            None => f.write_str("It has had no loss, so none is accepted."),
            Some(after) if after == before => {
                write!(
                    f,
                    "The accepted loss stays at {before}, for all losses together. A higher amount would raise it."
                )
            }
            Some(after) if self.is_dry_run => {
                write!(f, "Without `--dry-run`, the accepted loss would be raised from {before} to {after}.")
            }
            Some(after) => write!(f, "The accepted loss is raised from {before} to {after}.\n{MINTS_HELD}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_payouts_are_named_as_exactly_as_they_are_known() {
        let gaps = [(None, 0), (Some(4), 4), (Some(4), 5), (Some(5), 9), (Some(9), 1_000_000_000), (None, 12)];
        let lost = LostPayouts::list(gaps.map(|(after, last)| FeedGap { after, last, ..FeedGap::default() }).iter());
        let names = [
            "number 5",
            "numbers 6 to 9",
            "any with a number from 10 to 1000000000",
            "any whose number the feed passes over, up to 12",
        ];
        assert!(lost.iter().map(LostPayouts::to_string).eq(names));
    }
}
