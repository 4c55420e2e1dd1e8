//! The one record of how each client has behaved: whether it has paid its way.
//!
//! Credit is counted in bytes, which stand for the thread's time. It never turns a client away. A client without credit
//! waits behind the others for the thread, and one in debt also waits behind them for the signers.

use crate::{Caller, Response};
use tallow_protocol::Map;

/// A client begins with this much, which is several times what a wallet needs for a payment. Each payment earns as
/// much again, and each refusal costs as much.
const GRANT: i32 = 32 << 10;
/// A busy merchant saves up this much, so that a few refusals or large queries cost it nothing.
const CREDIT_MAX: i32 = 32 * GRANT;
/// The debt at which a client is suspected of forging. Only spends that a signer refused make debt.
const DEBT_MAX: i32 = GRANT;
/// Nothing says when a client behind a proxy has left, so all are forgotten once there are this many.
const CLIENTS_MAX: usize = 1 << 17;

/// The credit of each client of one thread.
#[derive(Default)]
pub struct Credits(Map<u64, Record>);

#[derive(Clone, Copy)]
struct Record {
    credit: i32,
    payments: u8,
    /// Whether a full lane has turned it away since it last had an answer.
    is_shed: bool,
}

const NEWCOMER: Record = Record { credit: GRANT, payments: 0, is_shed: false };

impl Credits {
    /// Whether the client has any credit left.
    pub fn has_credit(&self, caller: Caller) -> bool {
        self.of(caller) > 0
    }

    /// What the client has left, which grows with each payment that it makes.
    pub fn balance(&self, caller: Caller) -> u64 {
        self.of(caller).max(0) as u64
    }

    /// Whether it has paid more than once, so that it is known to come back.
    pub fn is_regular(&self, caller: Caller) -> bool {
        self.0.get(&caller.connection).is_some_and(|record| record.payments > 1)
    }

    /// Whether it has no credit, and was last asking for work for which there was no room.
    pub fn is_flooding(&self, caller: Caller) -> bool {
        self.0.get(&caller.connection).is_some_and(|record| record.is_shed && record.credit <= 0)
    }

    /// Charges the client for bytes that were read from it or made for it.
    pub fn charge(&mut self, caller: Caller, bytes: usize) {
        let bytes = bytes.min(CREDIT_MAX as usize) as i32;
        self.update(caller, |credit| (credit - bytes).max(credit.min(0)));
    }

    /// Forgets a client whose connection has closed.
    pub fn forget(&mut self, caller: Caller) {
        self.0.remove(&caller.connection);
    }

    pub(crate) fn is_suspect(&self, caller: Caller) -> bool {
        self.of(caller) <= -DEBT_MAX
    }

    pub(crate) fn record_shed(&mut self, caller: Caller) {
        self.record(caller).is_shed = true;
    }

    /// Charges for any response but that to a new payment.
    pub(crate) fn record_response(&mut self, caller: Caller, response: &Response) {
        self.record(caller).is_shed &= response.status == 503;
        let is_refusal = (400..500).contains(&response.status);
        self.charge(caller, if is_refusal { GRANT as usize } else { response.body.len() });
    }

    /// A payment cancels any debt. A large one earns more, since its request was as large as its response.
    pub(crate) fn record_payment(&mut self, caller: Caller, response: &Response) {
        let earned = GRANT + response.body.len().min(CREDIT_MAX as usize) as i32;
        let record = self.record(caller);
        record.credit = (record.credit.max(0) + earned).min(CREDIT_MAX);
        (record.payments, record.is_shed) = (record.payments.saturating_add(1), false);
    }

    /// Charges for a spend that a signer worked on, and that paid nobody.
    ///
    /// It takes two to make a suspect. A proxy's new connection has used up its credit on requests before the first is answered,
    /// and a refusal comes back sooner than a commit.
    pub(crate) fn record_waste(&mut self, caller: Caller) {
        self.update(caller, |credit| if credit < 0 { -DEBT_MAX } else { (credit - GRANT - 1).max(1 - DEBT_MAX) });
    }

    /// Charges for a spend with a wrong signature. A client that has never paid is a suspect at once, or a flood would get two
    /// forgeries in among the payments for each connection.
    pub(crate) fn record_forgery(&mut self, caller: Caller) {
        self.record_waste(caller);
        if self.record(caller).payments == 0 {
            self.record_waste(caller);
        }
    }

    /// A subscriber is told of a spend. One spend can have many subscribers, so it only makes them newcomers again.
    pub(crate) fn record_notice(&mut self, caller: Caller) {
        self.update(caller, |credit| credit.max(GRANT));
    }

    fn of(&self, caller: Caller) -> i32 {
        self.0.get(&caller.connection).unwrap_or(&NEWCOMER).credit
    }

    fn update(&mut self, caller: Caller, change: impl FnOnce(i32) -> i32) {
        let record = self.record(caller);
        record.credit = change(record.credit);
    }

    fn record(&mut self, caller: Caller) -> &mut Record {
        if self.0.len() >= CLIENTS_MAX {
            self.0.clear();
        }
        self.0.entry(caller.connection).or_insert(NEWCOMER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_payment_makes_a_regular() {
        let (mut credits, caller) = (Credits::default(), Caller::default());
        let mut pay = |_| {
            credits.charge(caller, 5000);
            credits.record_payment(caller, &Response::new(200, " ".repeat(1500)));
            credits.is_regular(caller)
        };
        assert_eq!([1, 2].map(&mut pay), [false, true]);
    }

    /// load-4.
    #[test]
    fn one_forgery_makes_a_suspect_only_of_a_client_that_has_never_paid() {
        let (mut credits, [new, known]) =
            (Credits::default(), [1, 2].map(|connection| Caller { connection, network: 0 }));
        credits.record_payment(known, &Response::new(200, ""));
        for caller in [new, known] {
            credits.charge(caller, credits.balance(caller) as usize - 1000);
            credits.record_forgery(caller);
        }
        assert!(credits.is_suspect(new) && !credits.is_suspect(known));
    }

    #[test]
    fn only_refused_spends_make_a_suspect_and_one_payment_clears_it() {
        let (mut credits, caller) = (Credits::default(), Caller::default());
        for _ in 0..1000 {
            credits.record_response(caller, &Response::busy());
            credits.record_response(caller, &Response::error(404, ""));
        }
        assert!(!credits.has_credit(caller) && !credits.is_suspect(caller));
        credits.record_waste(caller);
        assert!(!credits.is_suspect(caller), "one spent coin made a suspect of a busy new connection");
        credits.record_waste(caller);
        credits.charge(caller, usize::MAX);
        assert!(credits.is_suspect(caller));
        credits.record_payment(caller, &Response::new(200, ""));
        assert!(credits.has_credit(caller) && !credits.is_suspect(caller));
    }
}
