//! The calls by which a bank's core system reports, cancels and lists deposits, and collects payouts.

use crate::call::to_json;
use crate::{Client, Outcome, Refused, random, unix_now};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_cashu::treasury::{
    Acknowledgement, Attested, Cancellation, Deposit, DepositPage, DepositQuery, DepositRequest,
};
use tallow_cashu::treasury::{Call, FreshMark, Rejected, Rejection, SignedMark, SignedPage, challenged};
use tallow_cashu::treasury::{
    DoubtfulPage, FreshPayoutPage, MarkQuery, MeltQuote, PayoutList, PayoutPage, PayoutQuery,
};
use tallow_cashu::treasury::{ExpiredKeyset, ExpiredKeysets, Redemption};
use tallow_cashu::{BlindedMessage, Proof, SwapResponse, side_digest};
use tallow_cashu::{Code, Digest, Hex, Point, Reason, Signature, Unanswered};
use tallow_curve::schnorr;

/// How long someone who captures a query of a feed, or a cancellation, could replay it. It allows for clocks that differ.
const QUERY_LIFE: Duration = Duration::from_secs(300);

/// The bank says that an acknowledgement is committed with `{}`. Any other JSON is somebody else's, such as a page for maintenance.
type Recorded = BTreeMap<NoField, IgnoredAny>;

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
enum NoField {}

/// Whether a call gives the bank any grounds for [`Code::Malformed`], which a proxy may say too.
#[derive(Clone, Copy, PartialEq)]
enum Form {
    Sound,
    Doubtful,
}

/// Signs and sends the treasury's calls. Each is safe to make again.
///
/// If the bank does not accept the key, the outcome is [`Outcome::Unknown`]: make the call again with the right one.
#[derive(Debug)]
pub struct CoreSystem<'a> {
    /// Reaches the bank.
    pub client: &'a Client,
    /// A treasury key.
    pub key: &'a schnorr::SecretKey,
    /// The key that signs the bank's receipts. Take it from the bank's operator, since a gateway could give its own.
    pub bank: Point,
}

impl CoreSystem<'_> {
    /// Reports that the core system's payment with the id `payment` has paid `request`.
    ///
    /// Give the payment back only if it is refused with [`Code::QuotePaid`], which counts only if the bank has signed it. After
    /// [`Code::PaymentReused`], its money has already been credited to another request.
    pub fn deposit(&self, request: DepositRequest, payment: &str) -> Outcome<()> {
        let signature = self.sign(Deposit::digest(&self.bank, &request, payment));
        let deposit = Deposit { request, payment: payment.to_owned(), challenge: challenge(), signature };
        let needs = |outcome: &Outcome<_>| match outcome {
            Outcome::Cleared(_) => Some(deposit.answer_digest()),
            Outcome::Refused(it) if it.is(Code::QuotePaid) => Some(Deposit::refusal_digest(&request, payment)),
            // A gateway gives this one, and the form of the report says whether it has grounds.
            Outcome::Refused(it) if it.is(Code::Malformed) => None,
            other => refusal_digest(Call::Deposit(deposit.clone()), other),
        };
        let form = if deposit.has_valid_id() && request.has_checksum() { Form::Sound } else { Form::Doubtful };
        self.post_attested("/v1/treasury/deposit", &deposit, form, needs).map(|_: Attested| ())
    }

    /// Ends a deposit that has not been minted. Its payment id stays used, so report the payment again under a new one.
    ///
    /// It is refused with [`Code::QuoteIssued`] if the deposit has been minted. If there is none yet, the outcome is
    /// [`Outcome::Unknown`].
    pub fn cancel(&self, request: DepositRequest) -> Outcome<()> {
        self.send_cancellation(request, false)
    }

    /// Repeats a cancellation that cleared before. It holds even if the bank has lost the deposit, so after an accepted loss
    /// it must come before the deposit's report.
    pub fn cancel_again(&self, request: DepositRequest) -> Outcome<()> {
        self.send_cancellation(request, true)
    }

    fn send_cancellation(&self, request: DepositRequest, again: bool) -> Outcome<()> {
        let expiry = unix_now() + QUERY_LIFE.as_secs();
        let signature = self.sign(Cancellation::digest(&self.bank, &request, expiry, again));
        let order = Cancellation { request, expiry, again, challenge: challenge(), signature };
        let needs = |outcome: &Outcome<_>| match outcome {
            Outcome::Cleared(_) => Some(order.answer_digest()),
            other => refusal_digest(Call::Cancel(order.clone()), other),
        };
        self.post_attested("/v1/treasury/cancel", &order, Form::Sound, needs).map(|IgnoredAny| ())
    }

    /// The next deposits after a number. A page that the bank has not signed is no answer.
    pub fn deposits(&self, after: u64) -> Outcome<DepositPage> {
        let expiry = unix_now() + QUERY_LIFE.as_secs();
        let query = DepositQuery {
            after,
            expiry,
            challenge: challenge(),
            signature: self.sign(DepositQuery::digest(&self.bank, after, expiry)),
        };
        self.page("/v1/treasury/deposits", &query, |page: &DepositPage| {
            challenged(page.digest(after, expiry), query.challenge)
        })
    }

    /// The next payouts after a number. A page that the bank has not signed is no answer.
    pub fn payouts(&self, after: u64) -> Outcome<PayoutPage> {
        let query = self.payout_query(after);
        let needs = |outcome: &Outcome<FreshPayoutPage>| refusal_digest(Call::Payouts(query.clone()), outcome);
        // The bank refuses only a number whose payout it has dropped.
        let form = if after == u64::MAX { Form::Sound } else { Form::Doubtful };
        self.post_attested("/v1/treasury/payouts", &query, form, needs).and_then(|answer| {
            let digest = challenged(answer.page.full_digest(PayoutList::Feed, &query), query.challenge);
            self.if_signed(digest, answer.full_signature, answer.page)
        })
    }

    /// The payouts that were owed when history was lost, and that a reader of the feed who resumes `after` this number has
    /// left behind, highest first. Pay each whose quote you do not have. A page that the bank has not signed is no answer.
    pub fn doubtful_payouts(&self, after: u64) -> Outcome<PayoutPage> {
        let query = self.payout_query(after);
        self.post("/v1/treasury/doubtful", &query, Form::Sound).and_then(
            |DoubtfulPage { page, full_signature, .. }| {
                self.if_signed(
                    challenged(page.full_digest(PayoutList::Doubtful, &query), query.challenge),
                    full_signature,
                    page,
                )
            },
        )
    }

    /// Gives a payout back to whoever melted, and returns the request under which the deposit feed lists that refund. Never
    /// pay it afterwards. If the bank has no such payout, the outcome is [`Outcome::Unknown`].
    ///
    /// Set `again` only to repeat a rejection that cleared. It then holds even if the bank has lost the melt.
    pub fn reject(&self, number: u64, quote: &MeltQuote, again: bool) -> Outcome<DepositRequest> {
        let expiry = unix_now() + QUERY_LIFE.as_secs();
        let mut order = Rejection { number, quote: quote.clone(), expiry, again, signature: Hex([0; 64]) };
        order.signature = self.sign(order.digest(&self.bank));
        let needs = |outcome: &Outcome<Rejected>| match outcome {
            Outcome::Cleared(rejected) => Some(order.answer_digest(&rejected.request)),
            _ => None,
        };
        self.post_attested("/v1/treasury/reject", &order, Form::Sound, needs).map(|rejected| rejected.request)
    }

    /// Lets expired coins buy these outputs, and returns their signatures. The holder checks those as it does a swap's.
    ///
    /// Like a swap's, the refusal is not signed. So keep the outputs' secrets even after one.
    pub fn redeem(&self, inputs: &[Proof], outputs: &[BlindedMessage]) -> Outcome<SwapResponse> {
        self.post_redemption(inputs, outputs, false)
    }

    /// Repeats a redemption that has cleared, so that a bank which has lost it records it again.
    pub fn redeem_again(&self, inputs: &[Proof], outputs: &[BlindedMessage]) -> Outcome<SwapResponse> {
        self.post_redemption(inputs, outputs, true)
    }

    fn post_redemption(&self, inputs: &[Proof], outputs: &[BlindedMessage], again: bool) -> Outcome<SwapResponse> {
        let ys = crate::serials(inputs.iter().map(|input| &input.secret));
        let coins = side_digest(inputs.iter().zip(ys).map(|(input, y)| (input.id, input.amount, y)));
        let spend = Redemption::spend_id(&coins, &side_digest(outputs.iter().map(|it| (it.id, it.amount, it.b))));
        let signature = self.sign(Redemption::digest(&self.bank, &spend, again));
        let redemption = Redemption { inputs: inputs.into(), outputs: outputs.into(), again, signature };
        self.post("/v1/treasury/redeem", &redemption, Form::Doubtful)
    }

    /// The keysets whose coins can only be redeemed.
    pub fn expired_keysets(&self) -> Outcome<Vec<ExpiredKeyset>> {
        match self.client.call("/v1/keysets/expired", None) {
            // The bank never refuses this call.
            Outcome::Refused(refused) => Outcome::Unknown(refused.to_string()),
            listed => listed.map(|ExpiredKeysets { keysets }| keysets),
        }
    }

    /// Says that every payout up to a number is taken over. They stay in the feed.
    ///
    /// One that is past the feed's end is refused without being sent, since a copy that was held up would count later.
    pub fn acknowledge(&self, through: u64) -> Outcome<()> {
        self.payouts(u64::MAX).and_then(|PayoutPage { last, .. }| {
            if through > last {
                let detail = format!("the last payout is number {last}");
                return Outcome::Refused(Refused { code: Code::Malformed.number(), detail });
            }
            self.send_acknowledgement(through)
        })
    }

    fn send_acknowledgement(&self, through: u64) -> Outcome<()> {
        let signature = self.sign(Acknowledgement::digest(&self.bank, through));
        match self.post::<Recorded>("/v1/treasury/acknowledge", &Acknowledgement { through, signature }, Form::Doubtful)
        {
            Outcome::Cleared(_) => self.if_feed_shows(Outcome::Cleared(()), |feed| through <= feed.acknowledged),
            Outcome::Refused(refused) => self.if_feed_shows(Outcome::Refused(refused), |feed| through > feed.last),
            Outcome::Unknown(reason) => Outcome::Unknown(reason),
        }
    }

    /// Believes an unsigned answer about the payout feed if the signed page at the feed's end agrees.
    fn if_feed_shows<T>(&self, answer: Outcome<T>, agrees: impl FnOnce(PayoutPage) -> bool) -> Outcome<T> {
        match self.payouts(u64::MAX).map(agrees) {
            Outcome::Cleared(true) => answer,
            Outcome::Unknown(reason) => Outcome::Unknown(reason),
            _ => Outcome::Unknown("a gateway gave an answer that the signed feed does not bear out".into()),
        }
    }

    /// Shows the bank the last mark that it gave, and returns a new one to keep. A bank that has gone back to before `seen`
    /// stops instead of answering.
    pub fn mark(&self, seen: Option<&SignedMark>) -> Outcome<SignedMark> {
        let signature = self.sign(MarkQuery::digest(&self.bank, seen));
        let query = MarkQuery { seen: seen.cloned(), challenge: challenge(), signature };
        let form = if seen.is_some() { Form::Doubtful } else { Form::Sound };
        let needs = |outcome: &Outcome<FreshMark>| refusal_digest(Call::Mark(query.clone()), outcome);
        self.post_attested("/v1/treasury/mark", &query, form, needs).and_then(|FreshMark { mark, fresh_signature }| {
            let is_fresh = |digest: Digest| schnorr::verify(&self.signer().0, &digest.0, &fresh_signature.0);
            match Self::is_signed_by(&self.signer(), &mark) && query.answer_digest(&mark.mark).is_some_and(is_fresh) {
                true => Outcome::Cleared(mark),
                false => Outcome::Unknown("a gateway gave a mark that the bank has not signed for this call, or a revocation has replaced the bank's key".into()),
            }
        })
    }

    /// Whether the bank with this key gave the mark.
    pub fn is_signed_by(bank: &Point, mark: &SignedMark) -> bool {
        schnorr::verify(&bank.0, &SignedMark::digest(&mark.mark).0, &mark.signature.0)
    }

    /// The key that signs the bank's answers.
    fn signer(&self) -> Point {
        self.client.successor.unwrap_or(self.bank)
    }

    fn payout_query(&self, after: u64) -> PayoutQuery {
        let expiry = unix_now() + QUERY_LIFE.as_secs();
        PayoutQuery {
            after,
            expiry,
            challenge: challenge(),
            signature: self.sign(PayoutQuery::digest(&self.bank, after, expiry)),
        }
    }

    fn sign(&self, digest: Digest) -> Signature {
        Hex(self.key.sign(&digest.0))
    }

    fn page<P: DeserializeOwned>(
        &self,
        path: &str,
        query: &impl Serialize,
        digest: impl Fn(&P) -> Digest,
    ) -> Outcome<P> {
        self.post(path, query, Form::Sound)
            .and_then(|SignedPage { page, signature }| self.if_signed(digest(&page), signature, page))
    }

    fn attests(&self, digest: Digest, body: &[u8]) -> bool {
        serde_json::from_slice(body)
            .is_ok_and(|Attested { signature }| schnorr::verify(&self.signer().0, &digest.0, &signature.0))
    }

    fn if_signed<P>(&self, digest: Digest, signature: Signature, page: P) -> Outcome<P> {
        if schnorr::verify(&self.signer().0, &digest.0, &signature.0) {
            Outcome::Cleared(page)
        } else {
            Outcome::Unknown("a gateway gave a page that the bank has not signed".into())
        }
    }

    fn post<T: DeserializeOwned>(&self, path: &str, call: &impl Serialize, form: Form) -> Outcome<T> {
        self.post_attested(path, call, form, |_| None)
    }

    /// Like [`Client::post`], but gives up at once where only the caller can help: on bad credentials, and on a
    /// cancellation or rejection of something that the bank does not have.
    ///
    /// `needs` gives the hash that the bank must have signed for an outcome to count, if there is one.
    fn post_attested<T: DeserializeOwned>(
        &self,
        path: &str,
        call: &impl Serialize,
        form: Form,
        needs: impl Fn(&Outcome<T>) -> Option<Digest>,
    ) -> Outcome<T> {
        // The inner error says what the caller must mend.
        let read = |status, body: &[u8]| {
            if let Some(why) = serde_json::from_slice::<Refused>(body).ok().filter(|it| it.is(Code::SignatureInvalid)) {
                return Outcome::Cleared(Err(format!("bad credentials, so mend them and send it again: {why}")));
            }
            if serde_json::from_slice::<Unanswered>(body).is_ok_and(|it| it.reason == Reason::Unpaid) {
                return Outcome::Cleared(Err("the bank has no such deposit or payout; check it".into()));
            }
            let outcome = Outcome::from_http(status, body).unless_groundless(|| form == Form::Sound);
            if needs(&outcome).is_some_and(|digest| !self.attests(digest, body)) {
                return Outcome::Cleared(Err("a gateway gave an answer that the bank has not signed".into()));
            }
            outcome.map(Ok)
        };
        let answer = self.client.insist(path, Some(&to_json(call)), read);
        answer.and_then(|answer| answer.map_or_else(Outcome::Unknown, Outcome::Cleared))
    }
}

fn challenge() -> Option<Digest> {
    Some(Hex(random()))
}

/// The hash that the bank must have signed, if the outcome is a refusal.
fn refusal_digest<T>(call: Call, outcome: &Outcome<T>) -> Option<Digest> {
    if let Outcome::Refused(refused) = outcome { call.refusal_digest(refused.code.into()) } else { None }
}
