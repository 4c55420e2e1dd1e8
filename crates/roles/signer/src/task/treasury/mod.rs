//! The treasury calls that move no money: quotes and acknowledgements. Also the check on the core system's credentials.

pub(super) mod cancel;
pub(super) mod deposit;
pub(super) mod deposit_feed;
pub(super) mod filing;
pub(super) mod paging;
pub(super) mod payout_feed;
pub(super) mod payout_search;
pub(super) mod refund;
pub(super) mod reject;
pub(super) mod statements;
pub(super) mod traces;
pub(super) mod v2_feed;

use crate::task::queries::survey::Survey;
use crate::task::treasury::payout_search::PayoutSearch;
use crate::task::treasury::traces::Traces;
use crate::task::{Claimed, Known, Need, Progress, Stop, spend::terms, unexpected};
use crate::work::{Check, Checked};
use smallvec::smallvec;
use tallow_cashu::treasury::{Acknowledgement, Answer, Call, MeltQuote, MeltQuoteResponse, MintQuote, RefundQuery};
use tallow_cashu::treasury::{MintQuoteResponse, QuoteState, QuoteVersion};
use tallow_cashu::{Code, Digest, Hex, Refusal, Signature, SpendId};
use tallow_protocol::message::operation::{Doubt, Outcome};
use tallow_protocol::message::payouts::PayoutNumbers;
use tallow_protocol::{Claim, PayoutStep, Position, Service, Timestamp, View};

#[derive(Default)]
pub(super) struct Treasury {
    survey: Survey,
    confirmed: Position,
    /// The first part of the survey of a melt quote.
    refund: Option<refund::Search>,
    /// Looks for the last payout that an acknowledgement takes, which has the sum of them all.
    search: Option<Box<(PayoutNumbers, PayoutSearch)>>,
}

impl Treasury {
    pub fn start(call: &Call, unique: [u64; 2], known: &Known) -> Result<(Self, Need), Stop> {
        let unit = &known.view.charter.unit;
        let mut task = Self::default();
        let mut survey = |lookups: Vec<_>| {
            let need;
            (task.survey, need) = Survey::start(lookups, None);
            need
        };
        let need = match call {
            Call::NewMintQuote(request) => {
                quotable(request.amount, &request.unit, unit)?;
                if request.pubkey.is_some_and(|key| tallow_curve::Point::parse(&key.0).is_none()) {
                    return Err(Refusal::new(Code::PubkeyInvalid, "the public key is not on the curve").into());
                }
                known.view.allows(Service::Deposits, request.amount.into()).map_err(Doubt::from)?;
                // This comes after the limits, since wallets up to 0.6.0 ask without a key only to hear of a limit or a pause.
                if request.pubkey.is_none() {
                    let detail = "a quote needs a `pubkey` (NUT-20), or whoever read it could take the deposit";
                    return Err(Refusal::new(Code::PubkeyInvalid, detail).into());
                }
                let (version, nonce) = (QuoteVersion::V2, known.secrets.nonce(unique));
                let quote = MintQuote { version, amount: request.amount, nonce, pubkey: request.pubkey };
                reply(Answer::MintQuote(MintQuoteResponse::new(quote, unit, QuoteState::Unpaid)))
            }
            Call::NewMeltQuote(request) => {
                quotable(request.amount, &request.unit, unit)?;
                terms::destination(&request.request)?;
                known.view.allows(Service::Payouts, request.amount.into()).map_err(Doubt::from)?;
                let (seed, unique) = (known.view.active_epoch().seed, known.secrets.nonce(unique));
                let quote = MeltQuote::with_seed(request.amount, request.request.clone(), seed, unique);
                reply(Answer::MeltQuote(MeltQuoteResponse::new(quote, unit, QuoteState::Unpaid)))
            }
            Call::MintQuote(quote) if !refund::is_entitled(quote, known)? => {
                reply(Answer::MintQuote(MintQuoteResponse::new(*quote, unit, QuoteState::Unpaid)))
            }
            Call::MintQuote(quote) => survey(Traces::lookups(&quote.request(), known)),
            Call::Refund(query) if !query.is_owners() => {
                return Err(Refusal::new(Code::Malformed, "the quote's nonce was not made from this secret").into());
            }
            Call::MeltQuote(quote) | Call::Refund(RefundQuery { quote, .. }) => {
                let (refund, lookups) = refund::Search::new(quote, known);
                task.refund = Some(refund);
                survey([lookups, filing::lookups(quote, known)].concat())
            }
            // It is judged by the treasury keys as they are now.
            Call::Acknowledge(_) => Need::Refresh,
            _ => unreachable!("that has its own task"),
        };
        Ok((task, need))
    }

    pub fn advance(&mut self, progress: Progress, call: &Call, known: &Known) -> Result<Need, Stop> {
        let (view, bank) = (known.view, &known.view.charter.receipt_key);
        match (call, progress) {
            // A quote's last state is final, so it does not wait to learn that the other records are absent.
            (Call::MintQuote(quote), progress) => {
                let need = self.survey.advance(progress);
                let traces = Traces::read(&quote.request(), &self.survey.answers);
                let response = MintQuoteResponse::new(*quote, &view.charter.unit, traces.state());
                let answer = Answer::MintQuote(MintQuoteResponse { cancelled: traces.is_cancelled, ..response });
                Ok(need.filter(|_| traces.state() != QuoteState::Issued).unwrap_or_else(|| reply(answer)))
            }
            (Call::MeltQuote(quote) | Call::Refund(RefundQuery { quote, .. }), progress) => {
                let need = self.survey.advance(progress);
                let refund = self.refund.as_ref().expect("it began with that");
                let (traces, payout) = self.survey.answers.split_at(refund.count());
                let is_paid = filing::is_paid(payout, known);
                let rejected = refund.read(traces).1.is_paid;
                let state = if is_paid { QuoteState::Paid } else { QuoteState::Unpaid };
                let response = MeltQuoteResponse::new(quote.clone(), &view.charter.unit, state);
                let is_owed = is_paid && matches!(call, Call::Refund(_));
                let refund = if is_owed { refund::quote_without_coins(quote, known) } else { None };
                let answer = Answer::MeltQuote(MeltQuoteResponse { rejected, refund, ..response });
                Ok(need.filter(|_| !(is_paid && rejected)).unwrap_or_else(|| reply(answer)))
            }

            (Call::Acknowledge(order), Progress::Refreshed(position)) => {
                self.confirmed = position;
                let digest = Acknowledgement::digest(bank, order.through);
                Ok(Need::Check(smallvec![Check::treasury(view, digest, order.signature)]))
            }
            (Call::Acknowledge(_), Progress::Checked(results)) => {
                authorized(&results).map(|()| Need::Feeds(self.confirmed))
            }
            (Call::Acknowledge(order), Progress::Feeds { payouts: feed, .. }) => self.acknowledge(order, *feed),
            (Call::Acknowledge(order), progress @ Progress::Read(_)) => {
                let (feed, search) = self.search.as_deref_mut().expect("only its search reads");
                Ok(search.advance(progress)?.unwrap_or_else(|| {
                    let sum = search.finish(feed).into_iter().find(|(_, is_own)| *is_own).map(|(it, _)| it.sum);
                    let payout = Some(Box::new(PayoutStep::Acknowledge { through: order.through, settled: 0, sum }));
                    Need::Claim(
                        self.confirmed,
                        Claim { spend: SpendId(Hex([0; 32])), writes: Default::default(), payout, ..Claim::blank() },
                    )
                }))
            }
            (Call::Acknowledge(order), Progress::Claimed(Claimed::Committed)) => {
                Ok(Need::Attest(smallvec![order.answer_digest()]))
            }
            (Call::Acknowledge(_), Progress::Attested(signatures)) => {
                Ok(reply(Answer::Recorded { signature: signatures[0] }))
            }
            (_, Progress::Claimed(Claimed::ReadAgain(_))) => Ok(Need::Refresh),
            (_, Progress::Claimed(Claimed::Barred(doubt))) => Err(doubt.into()),
            (_, progress) => unexpected(&progress),
        }
    }

    fn acknowledge(&mut self, order: &Acknowledgement, feed: PayoutNumbers) -> Result<Need, Stop> {
        if order.through > feed.last {
            return Err(Refusal::new(Code::Malformed, format!("the last payout is number {}", feed.last)).into());
        }
        if order.through <= feed.acknowledged {
            return Ok(Need::Attest(smallvec![order.answer_digest()]));
        }
        let last = feed.given.through(order.through).iter().next_back();
        let (search, need) = PayoutSearch::start(last.as_slice(), &feed);
        self.search = Some(Box::new((feed, search)));
        Ok(need)
    }
}

fn quotable(amount: u64, unit: &str, ours: &str) -> Result<(), Refusal> {
    if unit != ours {
        return Err(Refusal::new(Code::UnitUnsupported, format!("this bank deals only in {ours}")));
    }
    terms::positive(amount)
}

/// Like [`check_query`], for a page of a feed, which a feed key may read too.
pub(super) fn check_reader(digest: Digest, expiry: Timestamp, signature: Signature, view: &View) -> Result<Need, Stop> {
    check_expiry(expiry, view).map(|()| Need::Check(smallvec![reader_check(digest, signature, view)]))
}

/// That a treasury key or a feed key signed a digest.
pub(super) fn reader_check(digest: Digest, signature: Signature, view: &View) -> Check {
    let keys = [&view.treasury_keys[..], &view.controls.feed_keys].concat();
    Check::Signature { keys, digests: vec![digest], signature: Some(signature) }
}

/// Asks for the check of the treasury's signature on a call, unless it has expired. The view must be fresh.
pub(super) fn check_query(digest: Digest, expiry: Timestamp, signature: Signature, view: &View) -> Result<Need, Stop> {
    check_expiry(expiry, view).map(|()| Need::Check(smallvec![Check::treasury(view, digest, signature)]))
}

fn check_expiry(expiry: Timestamp, view: &View) -> Result<(), Stop> {
    if view.time >= expiry {
        let detail = format!("the call has expired, since log time is {}; check your clock", view.time);
        return Err(Stop::Reply(Outcome::Unauthorized(detail)));
    }
    Ok(())
}

/// Takes the result of [`Check::treasury`] on a call of the core system.
pub(super) fn authorized(results: &[Checked]) -> Result<(), Stop> {
    if results == [Checked::Holds] { Ok(()) } else { Err(unauthorized()) }
}

pub(super) fn unauthorized() -> Stop {
    Stop::Unsure(Outcome::Unauthorized("the signature is not by the treasury's present key".into()))
}

pub(super) fn reply(answer: Answer) -> Need {
    Need::Reply(Outcome::Treasury(Box::new(answer)))
}
