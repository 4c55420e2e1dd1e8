//! Making a spend whole again, after a loss has taken some of its records. What is left of it decides how.
//!
//! | What is left | The request | Its repair claim |
//! |---|---|---|
//! | A record with the spend id | Is a retry, and nothing in it is verified | Has only what that id or a record fixes: see [`Mending`] |
//! | Only [remnants](is_remnant), which prove nothing | Is verified as new, and meets every pause and limit | Is its usual claim [without them](leave_out) |
//!
//! Either way one claim writes all that is missing, so no retry leaves a spend in other halves than it found.

use crate::task::queries::survey::Survey;
use crate::task::spend::deal::{self, Deal};
use crate::task::{Claimed, Known, Need, Progress, Stop, treasury::filing, treasury::refund};
use tallow_cashu::SpendId;
use tallow_cashu::treasury::MeltQuote;
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::message::read::{Answer, Lookup};
use tallow_protocol::{
    CHANGE, Claim, Key, Kind, PayoutStep, Position, Provisos, QUOTE_INDEX, Write, counterpart_of, redeemed_keyset,
};

/// Holds the answer to a retry back until all of its spend is on record.
pub(in crate::task) struct Mending {
    outcome: Outcome,
    whole: Whole,
    /// The spend had committed by this position, and no refusal may rest on an earlier one.
    position_min: Position,
    /// Where each coin would be if it had been redeemed since, or for a redemption, if another history had spent it in time.
    counterparts: Vec<Lookup>,
    /// Looks up the writes of `whole`, and then those.
    survey: Survey,
}

/// All that is known to belong to a committed spend.
pub(in crate::task) struct Whole {
    pub spend: SpendId,
    /// The inputs come first, without witnesses. One that did not show itself to be a coin is a note here.
    pub writes: Vec<Write>,
    pub input_count: usize,
    /// Whether it is a melt whose change or refund key is no longer on record.
    pub lacks_change_record: bool,
}

impl Mending {
    pub fn start(whole: Whole, deal: Deal, outcome: Outcome, position_min: Position) -> (Self, Need) {
        let counterpart = |it: &Write| Some(deal::lookup(&Write { epoch: counterpart_of(it.epoch)?, ..it.clone() }));
        let counterparts = whole.writes[..deal.inputs().len()].iter().map_while(counterpart).collect();
        let mut mending = Self { outcome, whole, position_min, counterparts, survey: Survey::default() };
        let need = mending.look_up(position_min);
        (mending, need)
    }

    fn look_up(&mut self, position: Position) -> Need {
        let lookups = self.whole.writes.iter().map(deal::lookup).chain(self.counterparts.iter().copied()).collect();
        let need;
        (self.survey, need) = Survey::start(lookups, Some(position.max(self.position_min)));
        need
    }

    pub fn advance(&mut self, progress: Progress, deal: Deal, known: &Known) -> Result<Need, Stop> {
        match progress {
            Progress::Claimed(Claimed::Committed) => Ok(Need::Reply(self.outcome.clone())),
            Progress::Claimed(Claimed::ReadAgain(position)) => Ok(self.look_up(position)),
            Progress::Claimed(Claimed::Barred(doubt)) => Err(doubt.into()),
            progress => {
                if let Some(need) = self.survey.advance(progress) {
                    return Ok(need);
                }
                // A spend and a redemption of one coin are rivals, though they file it in different epochs.
                let (answers, counterparts) = self.survey.answers.split_at_mut(self.whole.writes.len());
                for (input, counterpart) in answers.iter_mut().zip(counterparts) {
                    if matches!(counterpart, Answer::Found(_)) && !matches!(input, Answer::Found(_)) {
                        std::mem::swap(input, counterpart);
                    }
                }
                let claim = match deal {
                    Deal::Melt(melt) => self.mend_melt(&melt.quote, deal)?,
                    _ => self.missing(),
                };
                let keyset = |write: &Write| known.view.epoch(redeemed_keyset(write.epoch).unwrap_or(write.epoch));
                let is_frozen = |write: &Write| keyset(write).is_some_and(|it| it.frozen);
                // Earlier releases kept one change record for all inputs, so a melt that lacks only those is whole.
                if claim.writes.iter().all(|write| write.epoch == CHANGE) {
                    Ok(Need::Reply(self.outcome.clone()))
                } else if claim.writes.iter().any(is_frozen) {
                    Err(Doubt::Frozen.into())
                } else {
                    Ok(Need::Claim(self.survey.absent_at, claim))
                }
            }
        }
    }

    fn inputs(&self) -> &[Answer] {
        &self.survey.answers[..self.whole.input_count]
    }

    fn is_own(&self, answer: &Answer) -> bool {
        matches!(answer, Answer::Found(record) if record.spend == Some(self.whole.spend))
    }

    /// The claim of every record that is absent.
    fn missing(&self) -> Claim {
        // The spend id does not fix an input's kind. Anyone can call a coin a note, but only the treasury's spends have one.
        let is_note = |answer: &Answer| matches!(answer, Answer::Found(record) if record.kind == Kind::Note);
        let has_notes = self.inputs().iter().any(|answer| self.is_own(answer) && is_note(answer));
        let absent = self.whole.writes.iter().zip(&self.survey.answers).filter(|(_, it)| **it == Answer::Absent);
        let writes = absent.map(|(write, _)| match write.kind {
            Kind::Note if !has_notes => Write { kind: Kind::Coin, ..write.clone() },
            _ => write.clone(),
        });
        let provisos = Provisos { is_repair: true, is_retry: true, ..Provisos::default() };
        Claim { spend: self.whole.spend, writes: writes.collect(), payout: None, provisos }
    }

    /// A melt gets back its coins, its change and its payout together, or else the claim is empty.
    fn mend_melt(&self, quote: &MeltQuote, deal: Deal) -> Result<Claim, Stop> {
        let records = self.whole.writes.iter().zip(&self.survey.answers);
        let index_entries =
            Vec::from_iter(records.filter(|(write, _)| write.epoch == QUOTE_INDEX).map(|(_, answer)| answer));
        let would_keep_change = self.whole.lacks_change_record && self.inputs().contains(&Answer::Absent);
        let mut claim = self.missing();

        if filing::surely_has_index_entries(quote)
            && index_entries.iter().all(|index_entry| **index_entry == Answer::Absent)
        {
            // The payout is lost. If it cannot be filed again, an answer of "paid" would make the wallet drop its freed coins.
            if self.inputs().iter().any(|it| matches!(it, Answer::Archived | Answer::Tombstone)) {
                return Err(Doubt::TooOld.into());
            }
            if would_keep_change || self.inputs().iter().any(|it| *it != Answer::Absent && !self.is_own(it)) {
                return Err(Stop::Unsure(Outcome::Refused(deal.input_taken())));
            }
            claim.payout = Some(Box::new(PayoutStep::Refile(quote.clone())));
        } else if index_entries.iter().any(|index_entry| self.is_own(index_entry)) && !would_keep_change {
            // An index entry says that a copy of the payout is beside it, so it is written only with one.
            claim.writes.retain(|write| write.epoch != QUOTE_INDEX);
        } else {
            // Other coins have paid for the payout, or nothing tells whether it is on file, or the change is unknown.
            claim.writes.clear();
        }
        Ok(claim)
    }
}

/// Whether this spend, or another melt of its quote, seems to have left the record that stands where it would write an output.
///
/// A tag is short enough to be forged. That gains nothing, since the forger still pays for every output in full.
pub(in crate::task) fn is_remnant(write: &Write, answer: &Answer, spend: &SpendId) -> bool {
    let Answer::Found(record) = answer else { return false };
    // A stub's key follows from the quote and the coins, so it needs no tag. Any valid melt may complete a quote whose payout
    // is lost. If the payout is on file, its index entries stand in the way.
    refund::is_stub(write)
        || filing::defers_to_index_entries(record)
        || record.has_tag_of(spend) && record.denomination == write.denomination
}

/// Turns the claim of a new spend into the repair claim that completes these remnants.
pub(in crate::task) fn leave_out(remnants: &[Key], claim: &mut Claim) {
    claim.writes.retain(|write| write.kind != Kind::Output || !remnants.contains(&write.key));
    claim.provisos.is_repair = true;
    // The core system may have read the payout before it was lost.
    if let Some(step) = &mut claim.payout
        && let PayoutStep::Owe(quote) = &**step
    {
        **step = PayoutStep::Refile(quote.clone());
    }
}
