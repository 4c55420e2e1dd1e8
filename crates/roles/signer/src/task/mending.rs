//! Making a spend whole again, after a loss has taken some of its records.
//!
//! The books counted the spend when it first cleared. So an input that is written again is given back to its keyset as
//! [fillers](Write::filler), and a payout that is filed again is only listed as doubtful. A payout is never filed unless
//! some of its coins are on record, or all are written with it.

use super::deal::{self, Deal};
use super::survey::Survey;
use super::{Claimed, Known, Need, Progress, filing, refund};
use tallow_cashu::treasury::MeltQuote;
use tallow_cashu::{Denomination, SpendId};
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::message::read::Answer;
use tallow_protocol::{BOOKS, Claim, EpochState, Kind, PayoutStep, Position, Write};

/// Holds the answer to a retry back until its inputs are spent and its payout is on file.
pub(super) struct Mending {
    outcome: Outcome,
    spend: SpendId,
    /// Its inputs as plain coins, and any stub. That is only what the spend id fixes, since nothing else of a retry is checked.
    writes: Vec<Write>,
    /// A payout that may be lost.
    quote: Option<MeltQuote>,
    found_by: Position,
    /// Looks up those writes, and then the payout's tabs.
    survey: Survey,
}

impl Mending {
    /// Whether the record that showed a retry to be one may be all that is left of it.
    pub fn is_due(deal: Deal, known: &Known) -> bool {
        known.may_have_lost_records() && (matches!(deal, Deal::Melt(_)) || deal.inputs().len() > 1)
    }

    /// A spend with this claim's id committed by `found_by`.
    pub fn start(claim: &Claim, deal: Deal, outcome: Outcome, found_by: Position, known: &Known) -> (Self, Need) {
        let plain = |input: &Write| Write { kind: Kind::Coin, witness: None, ..*input };
        let (inputs, others) = claim.writes.split_at(deal.inputs().len());
        let writes = inputs.iter().map(plain).chain(others.iter().filter(|it| refund::is_stub(it)).cloned()).collect();
        let quote = match deal {
            Deal::Melt(melt) if filing::rests_on_tabs(&melt.quote, known) => Some(melt.quote.clone()),
            _ => None,
        };
        let mut mending = Self { outcome, spend: claim.spend, writes, quote, found_by, survey: Survey::default() };
        let need = mending.look_up(found_by, known);
        (mending, need)
    }

    fn look_up(&mut self, position: Position, known: &Known) -> Need {
        let tabs = self.quote.iter().flat_map(|quote| filing::lookups(quote, known));
        let lookups = self.writes.iter().map(deal::lookup).chain(tabs).collect();
        let need;
        (self.survey, need) = Survey::start(lookups, Some(position.max(self.found_by)));
        need
    }

    pub fn advance(&mut self, progress: Progress, known: &Known) -> Need {
        match progress {
            Progress::Claimed(Claimed::Committed) => Need::Reply(self.outcome.clone()),
            Progress::Claimed(Claimed::ReadAgain(position)) => self.look_up(position, known),
            Progress::Claimed(Claimed::Barred(doubt)) => Need::Reply(Outcome::Unknown(doubt)),
            progress => {
                let (need, claim) = (self.survey.advance(progress), self.claim(known));
                let is_frozen = |write: &Write| known.view.epoch(write.epoch).is_some_and(|it| it.frozen);
                match need {
                    _ if claim.writes.is_empty() => Need::Reply(self.outcome.clone()),
                    Some(need) => need,
                    None if claim.writes.iter().any(is_frozen) => Need::Reply(Outcome::Unknown(Doubt::Frozen)),
                    None => Need::Claim(self.survey.absent_at, claim),
                }
            }
        }
    }

    /// Writes what has not been found, but for coins that have expired or are revoked.
    fn claim(&self, known: &Known) -> Claim {
        let (answers, tabs) = self.survey.answers.split_at(self.writes.len());
        let mut claim = Claim { spend: self.spend, ..Claim::blank() };
        for (write, _) in self.writes.iter().zip(answers).filter(|(_, answer)| **answer == Answer::Absent) {
            if refund::is_stub(write) {
                claim.writes.push(write.clone());
            } else if can_write(write, known) {
                claim.writes.extend([write.clone(), write.filler(write.denomination, known.view.generation)]);
            }
        }
        if let Some(quote) = self.quote.as_ref().filter(|_| tabs.iter().all(|answer| *answer == Answer::Absent)) {
            claim.writes.extend(filing::tabs(quote, known));
            claim.payout = Some(Box::new(PayoutStep::Refile(quote.clone())));
        }
        claim
    }
}

/// Whether [`Mending`] would both spend the coins of this melt and file its payout, if a loss had taken all of those.
pub(super) fn can_make_whole(claim: &Claim, deal: Deal, known: &Known) -> bool {
    matches!(deal, Deal::Melt(melt) if filing::rests_on_tabs(&melt.quote, known))
        && claim.writes[..deal.inputs().len()].iter().all(|input| can_write(input, known))
}

fn can_write(input: &Write, known: &Known) -> bool {
    known.view.epoch(input.epoch).is_some_and(|it| it.state < EpochState::Expired && !it.revoked)
}

/// Turns a new melt's claim into that of one whose payout the books count already, but which is not on file.
pub(super) fn refile(claim: &mut Claim, deal: Deal, known: &Known) {
    let Deal::Melt(melt) = deal else { return };
    let (mut rest, mut fillers) = (melt.quote.amount, Vec::new());
    for input in &claim.writes[..melt.inputs.len()] {
        let share = rest.min(input.denomination.amount());
        fillers.extend(Denomination::split(share).map(|it| input.filler(it, known.view.generation)));
        rest -= share;
    }
    claim.writes.retain(|write| write.epoch != BOOKS);
    claim.writes.extend(fillers);
    claim.payout = Some(Box::new(PayoutStep::Refile(melt.quote.clone())));
}
