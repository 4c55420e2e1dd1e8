//! Who can mint the refund of a rejected payout.

use super::deposits::call;
use super::*;
use tallow_cashu::lock::{self, Condition, Signers, Witness};
use tallow_cashu::treasury::{self as api, QuoteState};
use tallow_cashu::{SpendId, side_digest};

impl Rig {
    pub(super) fn melt_quote(&mut self, request: Call) -> api::MeltQuoteResponse {
        match self.run(call(request)) {
            Outcome::Treasury(ref answer) if let api::Answer::MeltQuote(response) = &**answer => response.clone(),
            other => panic!("expected a quote, not {other:?}"),
        }
    }

    fn banks_quote(&mut self) -> MeltQuote {
        let request = api::MeltQuoteRequest { amount: 8, unit: self.view.charter.unit.clone(), request: "DE01".into() };
        self.melt_quote(Call::NewMeltQuote(request)).quote
    }

    /// Writes what release 0.5.0 did for a melt without change: its inputs, and its output in the books.
    pub(super) fn record_old_melt(&mut self, melt: &api::MeltRequest) {
        // A melt that is still accepted gives the inputs' writes.
        let (before, quote) =
            (self.records.clone(), MeltQuote::with_password(melt.quote.amount, "x".into(), Hex([1; 16])));
        self.melt_quote(Call::Melt(api::MeltRequest { quote, ..melt.clone() }));
        self.records = before;
        let spent = self.claim.take().unwrap().writes.into_iter().take(melt.inputs.len());
        let writes = spent.chain(deal::Booking::payout(&melt.quote).writes(&self.known())).collect();
        let ys = self.tools.backend.hash_to_curve(&Vec::from_iter(melt.inputs.iter().map(|it| it.secret.as_bytes())));
        let inputs = side_digest(melt.inputs.iter().zip(ys).map(|(coin, y)| (coin.id, coin.amount, Hex(y.to_bytes()))));
        let spend = SpendId::new(&inputs, &melt.quote.digest());
        self.records.extend(Claim { spend, writes, ..Claim::blank() }.into_records());
    }

    /// Writes what a rejection does.
    fn pay_refund(&mut self, quote: &MeltQuote) {
        let writes = traces::money(refund::requests(quote, &self.known()).last().unwrap(), &self.known()).collect();
        let claim = Claim { spend: api::Rejection::spend_id(quote), writes, ..Claim::blank() };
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
        let (seed, request) = (*seed_fingerprint(&[3; 32]).0.first_chunk().unwrap(), quote.refund(Hex([0; 16])));
        let unnamed = MintQuote { version: api::QuoteVersion::Refund, nonce: stolen.refund_nonce(quote), ..request };
        let guesses = [quote.refund(stolen.refund_password(seed, &request, [0; 8]).unwrap()), unnamed];
        guesses.into_iter().any(|guess| self.try_refund(guess) != [false; 2])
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

/// A wallet puts a refund's quote in a URL to ask whether the payout was rejected (quote-1).
#[test]
fn whoever_reads_the_refund_of_a_quote_with_a_key_cannot_mint_it() {
    let [owner, reader] = [6, 7].map(|byte| schnorr::SecretKey::new(&[byte; 32]).unwrap());
    let (mut rig, password) = (Rig::new(), Hex([1; 16]));
    let quote = MeltQuote::with_key(8, "DE01".into(), password, Hex(owner.public()));
    assert_eq!(rig.melt_quote(melt(&quote, rig.coin("a", 8))).refund, None);
    rig.pay_refund(&quote);
    assert_eq!(rig.try_refund(quote.refund(password)), [false; 2]);
    for (named, signer, is_minted) in [(&reader, &reader, false), (&owner, &reader, false), (&owner, &owner, true)] {
        let quote = MintQuote { pubkey: Some(Hex(named.public())), ..quote.refund(password) };
        let mut mint = api::MintRequest { quote, outputs: vec![rig.output("refund", 8)], signature: None };
        mint.signature = Some(Hex(signer.sign(&mint.digests()[1].0)));
        assert_eq!(matches!(rig.run(call(Call::Mint(mint))), Outcome::Swapped(_)), is_minted);
    }
}

#[test]
fn a_refund_is_the_same_after_a_revocation_and_in_a_history_that_melts_its_quote_later() {
    for quote in [Rig::new().banks_quote(), MeltQuote { amount: 8, nonce: Hex([7; 16]), destination: "DE01".into() }] {
        let (mut rig, mut rival) = (Rig::new(), Rig::new());
        let request = melt(&quote, rig.coin("a", 8));
        let record_if_old = |bank: &mut Rig, request: &Call| match request {
            Call::Melt(melt) if quote.nonce == Hex([7; 16]) => bank.record_old_melt(melt),
            _ => {}
        };
        record_if_old(&mut rig, &request);
        let first = rig.melt_quote(request.clone());
        for bank in [&mut rig, &mut rival] {
            bank.reseed();
            bank.revoke();
        }
        assert_eq!(rig.melt_quote(request), first);
        let later = melt(&quote, rival.coin_of(rival.view.active_epoch().number, "b", 8));
        record_if_old(&mut rival, &later);
        assert_eq!(rival.melt_quote(later).refund.unwrap().request(), first.refund.unwrap().request());
        rig.pay_refund(&quote);
        // The thief can work out the refund of a melt of 0.5.0, so the core system must repay that one (kc-13).
        assert_eq!(rig.try_refund(first.refund.unwrap()), [true, quote.nonce != Hex([7; 16])]);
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

/// A coin of 8 under this condition, and the same with the signatures of these keys.
fn locked(rig: &Rig, condition: &Condition, keys: &[&schnorr::SecretKey]) -> [Proof; 2] {
    let coin = rig.coin(&condition.to_secret(&[7; 32]).unwrap(), 8);
    let witness = Some(Witness::new(&lock::secret_digest(&coin.secret), keys, None).to_json());
    [coin.clone(), Proof { witness, ..coin }]
}

/// coffer-2
#[test]
fn the_refund_of_a_locked_coin_needs_the_key_that_opened_it() {
    let [payee, payer] = [6, 7].map(|byte| schnorr::SecretKey::new(&[byte; 32]).unwrap());
    let condition = Condition::to_key(Hex(payee.public())).with_refund(9, Hex(payer.public()));
    for (opener, other) in [(&payee, &payer), (&payer, &payee)] {
        let mut rig = Rig::new();
        let (quote, [bare, opened]) = (rig.banks_quote(), locked(&rig, &condition, &[opener]));
        let first = rig.melt_quote(melt(&quote, opened));
        let [_, opened_by_other] = locked(&rig, &condition, &[other]);
        for input in [bare, opened_by_other] {
            assert_eq!(rig.melt_quote(melt(&quote, input)), first);
        }
        rig.pay_refund(&quote);
        let refund = first.refund.unwrap();
        assert_eq!(rig.try_refund(refund), [true, false], "a stranger minted the refund");
        assert_eq!(rig.try_refund(MintQuote { pubkey: None, ..refund }), [false; 2]);
        for (key, is_owner) in [(other, false), (opener, true)] {
            let quote = MintQuote { pubkey: Some(Hex(key.public())), ..refund };
            let mut mint = api::MintRequest { quote, outputs: vec![rig.output("refund", 8)], signature: None };
            mint.signature = Some(Hex(key.sign(&mint.digests()[0].0)));
            assert_eq!(matches!(rig.run(call(Call::Mint(mint))), Outcome::Swapped(_)), is_owner);
        }
    }
}

/// A payer can hand a coin over with its own signature in the witness. A payee who signs too never loses the refund to it.
#[test]
fn a_payers_signature_beside_the_payees_does_not_take_the_refund() {
    let [payee, payer] = [6, 7].map(|byte| schnorr::SecretKey::new(&[byte; 32]).unwrap());
    let [payee_key, payer_key] = [&payee, &payer].map(|key| Hex(key.public()));
    let lapsed = Condition::to_key(payee_key).with_refund(9, payer_key);
    let shared = Condition { payee: Signers { keys: vec![payer_key, payee_key], needed: 1 }, ..lapsed.clone() };
    let mut rig = Rig::new();
    let quote = rig.banks_quote();
    let [lapsed, shared] = [lapsed, shared].map(|it| melt(&quote, locked(&rig, &it, &[&payer, &payee])[1].clone()));
    assert_eq!(code(rig.run(call(shared))), Code::ProofInvalid);
    assert_eq!(rig.melt_quote(lapsed).refund.unwrap().pubkey, Some(payee_key));
}

/// coffer-2, assay-8, assay-9
#[test]
fn a_locked_melt_whose_refund_nobody_could_mint_is_refused() {
    let (rig, keys) = (Rig::new(), [6, 7].map(|byte| schnorr::SecretKey::new(&[byte; 32]).unwrap()));
    let [one, other] = keys.each_ref().map(|key| Condition::to_key(Hex(key.public())));
    let joint = |needed| {
        let payee = Signers { keys: keys.iter().map(|key| Hex(key.public())).collect(), needed };
        Condition { payee, ..one.clone() }
    };
    let lapsed = Condition { locktime: Some(9), ..Condition::to_key(Hex(rig.treasury.public())) };
    let (banks, unnamed) = (Rig::new().banks_quote().nonce, Hex([7; 16]));
    for (nonce, conditions) in [
        (banks, vec![joint(2)]),
        (banks, vec![joint(1)]),
        (banks, vec![lapsed]),
        (banks, vec![one.clone(), other]),
        (unnamed, vec![one.clone()]),
    ] {
        let mut rig = Rig::new();
        let inputs = Vec::from_iter(conditions.iter().map(|it| locked(&rig, it, &keys.each_ref())[1].clone()));
        let melt = |quote| Call::Melt(api::MeltRequest { quote, inputs: inputs.clone(), outputs: None });
        let (amount, destination) = (8 * inputs.len() as u64, "DE01".to_owned());
        let refused = rig.run(call(melt(MeltQuote { amount, nonce, destination: destination.clone() })));
        assert_eq!((code(refused), rig.records.len()), (Code::ProofInvalid, 0));
        rig.melt_quote(melt(MeltQuote::with_password(amount, destination, Hex([1; 16]))));
    }
}

/// bobbin-1
#[test]
fn a_copy_of_a_melt_that_loses_the_race_gets_no_refund_for_its_own_key() {
    let [payee, payer] = [6, 7].map(|byte| schnorr::SecretKey::new(&[byte; 32]).unwrap());
    let (mut rig, condition) = (Rig::new(), Condition::to_key(Hex(payee.public())).with_refund(9, Hex(payer.public())));
    let quote = rig.banks_quote();
    let [winner, loser] = [&payee, &payer].map(|key| melt(&quote, locked(&rig, &condition, &[key])[1].clone()));
    let (mut task, read) = rig.start(call(loser));
    assert!(matches!(rig.give(&mut task, rig.read(&read, &[])), Need::Claim(..)));
    rig.melt_quote(winner.clone());
    rig.records.retain(|record| record.epoch != tallow_protocol::CHANGE);
    let again = rig.give(&mut task, Progress::Claimed(Claimed::ReadAgain(NOW)));
    assert_eq!(rig.finish(&mut task, again), rig.run(call(winner)));
}

/// theft-2. The refund is derived here as release 0.5.0 did it, which recorded no change record for a melt without change.
#[test]
fn a_melt_of_release_0_5_0_keeps_its_refund_and_its_rejection() {
    let (mut rig, quote) = (Rig::new(), MeltQuote { amount: 8, nonce: Hex([7; 16]), destination: "DE01".into() });
    let nonce = blake3::keyed_hash(&blake3::derive_key("tallow v5 refund nonces", &[1; 32]), &quote.digest().0);
    let refund: MintQuote = format!("refund1-8-{}00", &nonce.to_hex()[..32]).parse().unwrap();
    let [_, coin] = locked(&rig, &Condition::to_key(Hex(rig.treasury.public())), &[&rig.treasury]);
    rig.melt_quote(melt(&MeltQuote::with_password(8, "DE01".into(), Hex([1; 16])), coin.clone()));
    rig.records.retain(|record| record.epoch == 1);
    let y = Hex(rig.tools.backend.hash_to_curve(&[coin.secret.as_bytes()])[0].to_bytes());
    let spend = SpendId::new(&side_digest([(coin.id, 8, y)]), &quote.digest());
    rig.records[0].spend = Some(spend);
    let writes = deal::Booking::payout(&quote).writes(&rig.known()).collect();
    rig.records.extend(Claim { spend, writes, ..Claim::blank() }.into_records());
    let writes = traces::money(&refund.request(), &rig.known()).collect();
    rig.records.extend(Claim { spend: api::Rejection::spend_id(&quote), writes, ..Claim::blank() }.into_records());

    assert_eq!(rig.melt_quote(melt(&quote, coin)).refund, Some(refund));
    assert!(rig.melt_quote(Call::MeltQuote(quote)).rejected);
    assert_eq!(rig.try_refund(refund), [true; 2]);
}

/// The refund of such a quote follows from a secret that no revocation replaces (kc-13).
#[test]
fn a_new_melt_of_a_quote_of_release_0_5_0_is_refused() {
    let (mut rig, quote) = (Rig::new(), MeltQuote { amount: 8, nonce: Hex([7; 16]), destination: "DE01".into() });
    let refused = rig.run(call(melt(&quote, rig.coin("a", 8))));
    assert_eq!((code(refused), rig.records.len()), (Code::ProofInvalid, 0));
}

/// tape-4, coffer-12
#[test]
fn a_quote_goes_by_the_leaders_seed_and_pauses() {
    let mut rig = Rig::new();
    let unit = rig.view.charter.unit.clone();
    let melt = Call::NewMeltQuote(api::MeltQuoteRequest { amount: 8, unit: unit.clone(), request: "DE01".into() });
    let mint = Call::NewMintQuote(api::MintQuoteRequest { amount: 8, unit, pubkey: None });
    let begun = [melt.clone(), mint].map(|request| rig.start(call(request)));
    rig.reseed();
    rig.apply(9, &Command::Pause { service: tallow_protocol::Service::Deposits, paused: true });
    let [quoted, paused] = begun.map(|(mut task, need)| rig.finish(&mut task, need));
    assert_eq!(quoted, rig.run(call(melt)));
    assert!(matches!(paused, Outcome::Unknown(Doubt::Restricted(_))), "{paused:?}");
}

/// kb-3. The thief runs a bank of its own with the stolen keys, and melts the same quote there.
#[test]
fn after_a_revocation_the_stolen_seed_mints_no_refund_of_its_own_quotes() {
    let (mut rig, mut thief) = (Rig::new(), Rig::new());
    let quote = rig.banks_quote();
    let [real, forged] = [(&mut rig, "a"), (&mut thief, "b")]
        .map(|(bank, coin)| bank.melt_quote(melt(&quote, bank.coin(coin, 8))).refund.unwrap());
    rig.reseed();
    rig.revoke();
    rig.pay_refund(&quote);
    assert!(!rig.try_refund(forged)[1], "the thief minted the refund");
    assert_eq!(rig.try_refund(real), [true; 2]);
}

/// The thief's mint is verified by a signer that has yet to hear of the revocation. The leader sends back any claim that is
/// dated before that, so the claim must be dated no later than the signer's view.
#[test]
fn a_mint_that_waits_across_a_revocation_needs_the_stub_too() {
    let (mut rig, mut thief) = (Rig::new(), Rig::new());
    let quote = rig.banks_quote();
    let [_, forged] = [(&mut rig, "a"), (&mut thief, "b")]
        .map(|(bank, coin)| bank.melt_quote(melt(&quote, bank.coin(coin, 8))).refund.unwrap());
    rig.reseed();
    rig.pay_refund(&quote);
    let output = BlindedMessage { id: rig.keyset(rig.view.active_epoch().number), ..rig.output("refund", 8) };
    let (mut task, read) =
        rig.start(call(Call::Mint(api::MintRequest { quote: forged, outputs: vec![output], signature: None })));
    let Progress::Read(reading) = rig.read(&read, &[]) else { unreachable!() };
    let claim = rig.give(&mut task, Progress::Read(Reading { absent_at: NOW + 1, ..reading }));
    rig.revoke();
    let again = rig.give(&mut task, Progress::Claimed(Claimed::ReadAgain(NOW)));
    assert_eq!(rig.finish(&mut task, again), Outcome::Unknown(Doubt::NotPaid), "the thief minted the refund");
    assert!(matches!(claim, Need::Claim(NOW, _)), "{claim:?}");
}

/// kb-3
#[test]
fn a_retry_after_a_loss_restores_the_stub_that_a_refund_needs() {
    let mut rig = Rig::new();
    let quote = rig.banks_quote();
    let request = melt(&quote, rig.coin("a", 8));
    let first = rig.melt_quote(request.clone());
    rig.records.retain(|record| record.epoch != tallow_protocol::VOUCHERS);
    rig.view.generation.number += 1;
    rig.reseed();
    rig.revoke();
    rig.pay_refund(&quote);
    assert!(!rig.try_refund(first.refund.unwrap())[1]);
    assert_eq!(rig.melt_quote(request), first);
    assert_eq!(rig.try_refund(first.refund.unwrap()), [true; 2]);
}

/// A teller is given a token and an account, and only the teller sees both.
#[test]
#[ignore = "known bug: kc-14"]
#[should_panic(expected = "a teller paid a token into its own account")]
fn a_teller_cannot_melt_a_token_to_another_account() {
    let mut rig = Rig::new();
    let own = MeltQuote::with_password(8, "the teller's".into(), Hex([1; 16]));
    let outcome = rig.run(call(melt(&own, rig.coin("a", 8))));
    assert!(matches!(outcome, Outcome::Refused(_)), "a teller paid a token into its own account");
}

#[test]
#[ignore = "known bug: kc-13"]
#[should_panic(expected = "a copy of the melt led to its refund")]
fn whoever_carried_a_melt_of_plain_coins_cannot_mint_its_refund() {
    let mut rig = Rig::new();
    let quote = rig.banks_quote();
    let carried = melt(&quote, rig.coin("a", 8));
    rig.melt_quote(carried.clone());
    rig.pay_refund(&quote);
    assert!(
        rig.melt_quote(carried).refund.is_none_or(|it| !rig.try_refund(it)[1]),
        "a copy of the melt led to its refund"
    );
}
