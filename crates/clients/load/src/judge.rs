//! Takes in each answer as it arrives, and holds it against the answers before it. The costly checks wait for `check`.

use crate::batch::{Batch, State, Step};
use crate::coins::amount;
use crate::keysets::Keysets;
use crate::tally::Kind;
use std::array::from_fn;
use tallow_cashu::binary::SIGNATURE_BYTES;
use tallow_cashu::{BlindSignature, Code, SwapResponse};
use tallow_curve::Signed;
use tallow_wallet::{Outcome, Refused, States};

/// How the bank says that a swap's coins are archived. It will never say more, so asking again is pointless.
const TOO_OLD: &str = "too old to tell";

/// What was known when a request was sent.
#[derive(Clone, Copy, Debug)]
pub struct Attempt {
    pub step: Step,
    /// The outputs' keyset.
    pub keyset: u32,
    /// How many answers its batch had had.
    answers: u32,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The first signatures for this spend.
    Cleared,
    /// A final answer that agrees with all before it.
    Consistent,
    /// The coins expired before the spend had an answer.
    Expired,
    /// Not an answer. The request must be sent again.
    Again(String),
    /// The bank broke a promise.
    Broken(String),
}

impl Batch {
    pub fn begin(&mut self, step: Step, active_keyset: u32) -> Attempt {
        let spend = &mut self.spends[step.spend as usize];
        let mut keyset = active_keyset;
        if step.kind != Kind::Poll {
            keyset = *spend.keyset.get_or_insert(active_keyset);
            if spend.state == State::Unsent {
                spend.state = State::InDoubt;
            }
        }
        Attempt { step, keyset, answers: self.answers }
    }

    pub fn judge(&mut self, attempt: &Attempt, status: u16, body: &[u8], keysets: &Keysets) -> Verdict {
        self.answers += 1;
        if attempt.step.kind == Kind::Poll {
            return match Outcome::from_http(status, body) {
                Outcome::Cleared(states) => self.polled(attempt, states),
                Outcome::Refused(refused) => Verdict::Broken(format!("a status poll was refused: {refused}")),
                Outcome::Unknown(reason) => Verdict::Again(reason),
            };
        }
        match Outcome::from_http(status, body) {
            Outcome::Cleared(SwapResponse { signatures }) => self.cleared(attempt, &signatures, keysets),
            Outcome::Refused(refused) => self.refused(attempt, &refused, keysets),
            Outcome::Unknown(reason) if reason.contains(TOO_OLD) && self.may_have_expired(attempt, keysets) => {
                Verdict::Expired
            }
            Outcome::Unknown(reason) => Verdict::Again(reason),
        }
    }

    fn may_have_expired(&self, attempt: &Attempt, keysets: &Keysets) -> bool {
        self.inputs[self.input_span(attempt.step.spend)].iter().any(|coin| keysets.get(coin.keyset).may_have_expired())
    }

    fn polled(&mut self, attempt: &Attempt, states: States) -> Verdict {
        let span = self.polled_span(attempt.step.spend);
        let Some(states) = states.about(&self.serials[span.clone()]) else {
            return Verdict::Broken("a status poll was answered about other coins".into());
        };
        for (place, state) in span.zip(states) {
            let payment = self.payment_at(place);
            if state.is_some() {
                self.seen_spent[payment].get_or_insert(self.answers);
            } else if self.seen_spent[payment].is_some_and(|answer| answer <= attempt.answers) {
                return Verdict::Broken("a coin that was seen spent later read as not spent".into());
            }
        }
        Verdict::Consistent
    }

    fn cleared(&mut self, attempt: &Attempt, signatures: &[BlindSignature], keysets: &Keysets) -> Verdict {
        let id = keysets.get(attempt.keyset).keyset.info.id;
        let span = self.output_span(attempt.step.spend);
        let asked = self.exponents[span].iter().map(|exponent| (id, amount(*exponent)));
        if !signatures.iter().map(|signed| (signed.id, signed.amount)).eq(asked) {
            return Verdict::Broken("the signatures are not for the amounts and keyset that were asked for".into());
        }
        let signed = signatures.iter().map(|signed| Signed { c: signed.c.0, e: signed.dleq.e.0, s: signed.dleq.s.0 });
        self.signed(attempt, signed)
    }

    /// Takes in the content of a binary result with status 200.
    pub fn judge_binary(&mut self, attempt: &Attempt, content: &[u8]) -> Verdict {
        self.answers += 1;
        if content.len() != self.output_span(attempt.step.spend).len() * SIGNATURE_BYTES {
            return Verdict::Broken("the signatures are not as many as the outputs".into());
        }
        let signed = |bytes: &[u8; SIGNATURE_BYTES]| Signed {
            c: from_fn(|i| bytes[i]),
            e: from_fn(|i| bytes[33 + i]),
            s: from_fn(|i| bytes[65 + i]),
        };
        self.signed(attempt, content.as_chunks().0.iter().map(signed))
    }

    fn signed(&mut self, attempt: &Attempt, signed: impl Iterator<Item = Signed>) -> Verdict {
        let span = self.output_span(attempt.step.spend);
        let spend = &mut self.spends[attempt.step.spend as usize];
        self.seen_spent[spend.payment as usize].get_or_insert(self.answers);
        if spend.keyset != Some(attempt.keyset) || matches!(spend.state, State::Lost | State::Refused) {
            Verdict::Broken("a spend cleared after it had been refused".into())
        } else if spend.state != State::Cleared {
            spend.state = State::Cleared;
            self.signatures[span].iter_mut().zip(signed).for_each(|(slot, signed)| *slot = signed);
            Verdict::Cleared
        } else if self.signatures[span].iter().copied().eq(signed) {
            Verdict::Consistent
        } else {
            Verdict::Broken("a retry got other signatures".into())
        }
    }

    fn refused(&mut self, attempt: &Attempt, refused: &Refused, keysets: &Keysets) -> Verdict {
        let payment = self.spends[attempt.step.spend as usize].payment;
        let may_have_expired = self.may_have_expired(attempt, keysets);
        let spend = &mut self.spends[attempt.step.spend as usize];
        if spend.keyset != Some(attempt.keyset) {
            return Verdict::Again("the outputs have moved to a newer keyset".into());
        }
        if spend.state == State::Cleared {
            return Verdict::Broken(format!("a retry of a spend that cleared was refused: {refused}"));
        }
        if refused.is(Code::KeysetInactive) {
            spend.keyset = None;
            Verdict::Again(refused.to_string())
        } else if refused.is(Code::AlreadySpent) {
            spend.state = State::Lost;
            self.seen_spent[payment as usize].get_or_insert(self.answers);
            Verdict::Consistent
        } else {
            spend.state = State::Refused;
            if refused.is(Code::KeysetExpired) && may_have_expired {
                return Verdict::Expired;
            }
            Verdict::Broken(format!("a sound payment was refused: {refused}"))
        }
    }
}
