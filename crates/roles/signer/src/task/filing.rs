//! Finding a payout by its quote, and filing it again if a loss has taken it.
//!
//! A melt's records lie in many ranges, and a loss can take any of them. So it writes a *tab* beside each copy of its
//! [payout](tallow_protocol::payout_file), under a key that follows from the quote. A slot's records are kept or lost by log
//! position, so a payout is on file exactly if one of its tabs is.

use super::survey::Survey;
use super::{Claimed, Known, Need, Progress, deal};
use tallow_cashu::treasury::{self as api, Call, MeltQuote, MeltRequest, PasswordSource, QuoteState, RefundQuery};
use tallow_cashu::{Code, Denomination};
use tallow_protocol::message::operation::{Operation, Outcome};
use tallow_protocol::message::read::Answer;
use tallow_protocol::{Claim, Kind, PayoutStep, Position, TABS, Write, payout_file};

/// What a melt writes beside its payout.
pub(super) fn tabs(quote: &MeltQuote, known: &Known) -> [Write; 2] {
    let (mut key, one) = (known.secrets.tab_key(&quote.digest()), Denomination::of(1).expect("one is a power of two"));
    payout_file::SLOTS.map(|slot| {
        key.0[..2].copy_from_slice(&slot.to_be_bytes());
        Write { epoch: TABS, key, kind: Kind::Coin, denomination: one, witness: None }
    })
}

/// The quote that an outcome calls paid, if a loss may have taken its payout.
pub(super) fn at_risk<'a>(operation: &'a Operation, outcome: &Outcome, known: &Known) -> Option<&'a MeltQuote> {
    let Operation::Treasury(call) = operation else { return None };
    let (Call::Melt(MeltRequest { quote, .. }) | Call::MeltQuote(quote) | Call::Refund(RefundQuery { quote, .. })) =
        &**call
    else {
        return None;
    };
    let is_owed = match outcome {
        Outcome::Treasury(answer) => {
            matches!(&**answer, api::Answer::MeltQuote(it) if it.state == QuoteState::Paid && !it.rejected)
        }
        Outcome::Refused(refusal) => refusal.code == Code::QuotePaid,
        _ => false,
    };
    // Release 0.5.0 wrote no tabs, so it proves nothing that one of its quotes has none.
    let has_had_tabs = PasswordSource::of(&quote.nonce) != PasswordSource::Unnamed;
    (is_owed && has_had_tabs && known.may_have_lost_records()).then_some(quote)
}

/// Holds such an outcome back until the payout is on file.
pub(super) struct Filing {
    outcome: Outcome,
    claim: Claim,
    survey: Survey,
}

impl Filing {
    /// The melt committed by `found_by`.
    pub fn start(quote: &MeltQuote, outcome: Outcome, found_by: Position, known: &Known) -> (Self, Need) {
        let payout = Some(Box::new(PayoutStep::Refile(quote.clone())));
        let claim = Claim { writes: tabs(quote, known).into(), payout, ..Claim::blank() };
        let mut filing = Self { outcome, claim, survey: Survey::default() };
        let need = filing.look_up(found_by);
        (filing, need)
    }

    fn look_up(&mut self, position: Position) -> Need {
        let need;
        (self.survey, need) = Survey::start(self.claim.writes.iter().map(deal::lookup).collect(), Some(position));
        need
    }

    pub fn advance(&mut self, progress: Progress) -> Need {
        match progress {
            Progress::Claimed(Claimed::Committed) => {}
            Progress::Claimed(Claimed::ReadAgain(position)) => return self.look_up(position),
            Progress::Claimed(Claimed::Barred(doubt)) => return Need::Reply(Outcome::Unknown(doubt)),
            progress => {
                let need = self.survey.advance(progress);
                if self.survey.answers.iter().all(|answer| *answer == Answer::Absent) {
                    return need.unwrap_or_else(|| Need::Claim(self.survey.absent_at, self.claim.clone()));
                }
            }
        }
        Need::Reply(self.outcome.clone())
    }
}
