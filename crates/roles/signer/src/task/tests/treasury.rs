use super::deposits::{call, deposit};
use super::*;
use tallow_cashu::treasury::{self as api, Call, QuoteState};
use tallow_protocol::PayoutStep;

#[track_caller]
fn state(outcome: Outcome) -> QuoteState {
    match outcome {
        Outcome::Treasury(answer) => match *answer {
            api::Answer::MintQuote(quote) => quote.state,
            api::Answer::MeltQuote(quote) => quote.state,
            other => panic!("expected a quote, not {other:?}"),
        },
        other => panic!("expected a quote, not {other:?}"),
    }
}

#[test]
fn a_deposit_is_minted_once_by_its_owner_after_it_is_paid() {
    let mut rig = Rig::new();
    let owner = schnorr::SecretKey::new(&[5; 32]).unwrap();
    let quote = api::MintQuote {
        version: api::QuoteVersion::V2,
        amount: 5,
        nonce: Hex([1; 16]),
        pubkey: Some(Hex(owner.public())),
    };
    let mint = |rig: &Rig, secret: &str, key: &schnorr::SecretKey| {
        let outputs = vec![rig.output(secret, 1), rig.output(&secret.repeat(2), 4)];
        let mut request = api::MintRequest { quote, outputs, signature: None };
        request.signature = Some(Hex(key.sign(&request.digests()[0].0)));
        call(Call::Mint(request))
    };
    assert_eq!(rig.run(mint(&rig, "a", &owner)), Outcome::Unknown(Doubt::NotPaid));
    assert!(matches!(rig.run(deposit(&rig, &quote, "p1", &owner)), Outcome::Unauthorized(_)));
    assert_eq!(state(rig.run(call(Call::MintQuote(quote)))), QuoteState::Unpaid);
    for _ in 0..2 {
        assert_eq!(rig.run(deposit(&rig, &quote, "p1", &rig.treasury)), super::deposits::recorded());
    }
    assert_eq!(code(rig.run(deposit(&rig, &quote, "p2", &rig.treasury))), Code::QuotePaid);
    assert_eq!(state(rig.run(call(Call::MintQuote(quote)))), QuoteState::Paid);
    assert_eq!(code(rig.run(mint(&rig, "a", &rig.treasury))), Code::SignatureInvalid);
    let minted = rig.run(mint(&rig, "a", &owner));
    assert!(matches!(minted, Outcome::Swapped(_)));
    assert_eq!(rig.run(mint(&rig, "a", &owner)), minted);
    assert_eq!(code(rig.run(mint(&rig, "b", &owner))), Code::QuoteIssued);
    assert_eq!(state(rig.run(call(Call::MintQuote(quote)))), QuoteState::Issued);
}

#[test]
fn a_quote_cannot_be_locked_to_a_point_that_is_off_the_curve() {
    let request = api::MintQuoteRequest { amount: 1, unit: "sat".into(), pubkey: Some(Hex([4; 33])) };
    assert_eq!(code(Rig::new().run(call(Call::NewMintQuote(request)))), Code::PubkeyInvalid);
}

/// A quote is seen by the signer that makes it and by whoever reads a URL, so it must collect nothing alone (quote-1, kb-25).
#[test]
fn a_deposit_gets_no_quote_without_a_key() {
    let request = api::MintQuoteRequest { amount: 1, unit: "sat".into(), pubkey: None };
    assert_eq!(code(Rig::new().run(call(Call::NewMintQuote(request)))), Code::PubkeyInvalid);
}

#[test]
fn a_melt_owes_one_payout_however_often_it_is_sent() {
    let mut rig = Rig::new();
    let quote = api::MeltQuote::with_password(8, "account 7".into(), Hex([1; 16]));
    let melt = |rig: &Rig, secret, amount| {
        call(Call::Melt(api::MeltRequest {
            quote: quote.clone(),
            inputs: vec![rig.coin(secret, amount)],
            outputs: None,
        }))
    };
    assert_eq!(code(rig.run(melt(&rig, "a", 16))), Code::Unbalanced);
    let (mut task, read) = rig.start(melt(&rig, "a", 8));
    let claim = rig.give(&mut task, rig.read(&read, &[]));
    assert!(
        matches!(&claim, Need::Claim(_, claim) if claim.payout.as_deref() == Some(&PayoutStep::Owe(quote.clone())))
    );
    assert_eq!(state(rig.finish(&mut task, claim)), QuoteState::Paid);
    assert_eq!(state(rig.run(melt(&rig, "a", 8))), QuoteState::Paid);
    assert_eq!(code(rig.run(melt(&rig, "b", 8))), Code::QuotePaid);
    assert_eq!(state(rig.run(call(Call::MeltQuote(quote.clone())))), QuoteState::Paid);
    assert_eq!(rig.records.len(), 4, "the coin, the output and two index entries");
}

/// withdraw-2
#[test]
fn only_the_secret_of_a_paid_melt_quote_shows_its_refund() {
    let (mut rig, secret) = (Rig::new(), Hex([1; 32]));
    let quote = api::MeltQuote { amount: 8, nonce: api::RefundQuery::nonce(&secret), destination: "account 7".into() };
    let ask = |secret| call(Call::Refund(api::RefundQuery { quote: quote.clone(), secret }));
    let refund = |outcome| match outcome {
        Outcome::Treasury(ref answer) if let api::Answer::MeltQuote(response) = &**answer => response.refund,
        other => panic!("expected a quote, not {other:?}"),
    };
    assert_eq!(refund(rig.run(ask(secret))), None);
    let melt = api::MeltRequest { quote: quote.clone(), inputs: vec![rig.coin("a", 8)], outputs: None };
    rig.record_old_melt(&melt);
    let given = refund(rig.run(call(Call::Melt(melt)))).unwrap();
    assert_eq!(refund(rig.run(ask(secret))), Some(given));
    assert_eq!(code(rig.run(ask(Hex([2; 32])))), Code::Malformed);
    assert_eq!(refund(rig.run(call(Call::MeltQuote(quote.clone())))), None);
}
