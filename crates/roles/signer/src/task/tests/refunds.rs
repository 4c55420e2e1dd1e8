//! Who can mint the refund of a rejected payout.

use super::deposits::call;
use super::*;
use tallow_cashu::treasury::{self as api, QuoteState};

impl Rig {
    fn melt_quote(&mut self, request: Call) -> api::MeltQuoteResponse {
        match self.run(call(request)) {
            Outcome::Treasury(ref answer) if let api::Answer::MeltQuote(response) = &**answer => response.clone(),
            other => panic!("expected a quote, not {other:?}"),
        }
    }

    fn banks_quote(&mut self) -> MeltQuote {
        let request = api::MeltQuoteRequest { amount: 8, unit: self.view.charter.unit.clone(), request: "DE01".into() };
        self.melt_quote(Call::NewMeltQuote(request)).quote
    }

    /// Writes what a rejection does.
    fn pay_refund(&mut self, quote: &MeltQuote) {
        let writes = traces::money(&quote.refund_request(), &self.known()).collect();
        let claim = Claim { spend: api::Rejection::spend_id(quote), writes, payout: None };
        self.records.extend(claim.into_records());
    }

    /// Whether the quote reads as paid, and whether it mints.
    fn try_refund(&mut self, quote: MintQuote) -> [bool; 2] {
        let is_paid = matches!(self.run(call(Call::MintQuote(quote))),
            Outcome::Treasury(answer) if matches!(&*answer, api::Answer::MintQuote(it) if it.state == QuoteState::Paid));
        let output = BlindedMessage { id: self.keyset(self.view.active_epoch().number), ..self.output("refund", 8) };
        let mint = api::MintRequest { quote, outputs: vec![output], signature: None };
        [is_paid, matches!(self.run(call(Call::Mint(mint))), Outcome::Swapped(_))]
    }

    /// Tries every password that the keys from before the new seed give.
    fn is_stolen(&mut self, quote: &MeltQuote) -> bool {
        let stolen = Secrets::new([1; 32], [2; 32], vec![[3; 32]]);
        [None, seed_fingerprint(&[3; 32]).0.first_chunk().copied()].into_iter().any(|seed| {
            self.try_refund(quote.refund(stolen.refund_password(seed, &quote.refund_request()).unwrap())) != [false; 2]
        })
    }
}

fn melt(quote: &MeltQuote, input: Proof) -> Call {
    Call::Melt(api::MeltRequest { quote: quote.clone(), inputs: vec![input], outputs: None })
}

/// theft-2. The melt is of a recouped coin, so nothing in it but the quote is of the new seed.
#[test]
fn a_thief_of_revoked_keys_cannot_work_out_a_refund() {
    let mut rig = Rig::new();
    rig.run(Operation::Swap(rig.swap("a", "b")));
    rig.reseed();
    rig.revoke();
    let (quote, mut coin) = (rig.banks_quote(), rig.coin("b", 8));
    coin.backing = Backing::Recoup { c: *coin.backing.coin().unwrap(), r: Hex([9; 32]) };
    let refund = rig.melt_quote(melt(&quote, coin)).refund.unwrap();
    // A loss takes every record of the melt, and the core system rejects the payout all the same.
    rig.records.clear();
    rig.pay_refund(&quote);
    assert!(!rig.is_stolen(&quote), "the thief knows the refund");
    assert_eq!(rig.try_refund(refund), [true; 2]);
}

/// theft-2, withdraw-2
#[test]
fn only_its_owner_mints_the_refund_of_a_quote_with_a_password_even_before_a_revocation() {
    let (mut rig, password) = (Rig::new(), Hex([1; 16]));
    let quote = MeltQuote::with_password(8, "DE01".into(), password);
    assert_eq!(rig.melt_quote(melt(&quote, rig.coin("a", 8))).refund, None);
    assert_eq!(rig.try_refund(quote.refund(password)), [false; 2]);
    rig.pay_refund(&quote);
    assert!(!rig.is_stolen(&quote), "the thief knows the refund");
    assert_eq!(rig.try_refund(quote.refund(password)), [true; 2]);
}

#[test]
fn a_refund_is_the_same_after_a_revocation_and_in_a_history_that_melts_its_quote_later() {
    for quote in [Rig::new().banks_quote(), MeltQuote { amount: 8, nonce: Hex([7; 16]), destination: "DE01".into() }] {
        let (mut rig, mut rival) = (Rig::new(), Rig::new());
        let request = melt(&quote, rig.coin("a", 8));
        let first = rig.melt_quote(request.clone());
        for bank in [&mut rig, &mut rival] {
            bank.reseed();
            bank.revoke();
        }
        assert_eq!(rig.melt_quote(request), first);
        let later = melt(&quote, rival.coin_of(rival.view.active_epoch().number, "b", 8));
        assert_eq!(rival.melt_quote(later), first);
        rig.pay_refund(&quote);
        assert_eq!(rig.try_refund(first.refund.unwrap()), [true; 2]);
    }
}

#[test]
fn a_signer_that_lacks_a_quotes_seed_neither_melts_it_nor_calls_its_refund_unpaid() {
    let mut rig = Rig::new();
    let quote = MeltQuote::with_seed(8, "DE01".into(), seed_fingerprint(&[6; 32]), Hex([1; 16]));
    for request in [melt(&quote, rig.coin("a", 8)), Call::MintQuote(quote.refund(Hex([2; 16])))] {
        assert_eq!(rig.run(call(request)), Outcome::Unknown(Doubt::Behind));
    }
    assert!(rig.records.is_empty());
}
