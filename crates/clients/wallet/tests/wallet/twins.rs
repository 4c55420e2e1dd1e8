//! Coins that have the secret of another: of another keyset, or of another amount.

use super::*;
use tallow_cashu::lock::{self, Condition, Witness, secret_digest};
use tallow_cashu::{StatusRequest, token::Coin};
use tallow_wallet::{SpentCoin, Swap, serial};

/// Spends a token to outputs that no wallet has.
fn spend(bank: &mut Bank, coins: &[Coin]) -> Outcome<Answer> {
    let amount = coins.iter().map(|coin| coin.amount).sum();
    let swap = Swap::exchange(coins, bank.issue(1).coins[0].id, amount, random);
    bank.answer(&Call::Swap(swap.request()))
}

/// Spends a coin of 1 with this secret, under a new keyset.
fn spend_twin(bank: &mut Bank, secret: &str) {
    bank.now += 1;
    bank.rotate();
    let twin = bank.issue_with(&[(1, secret)]);
    assert!(matches!(spend(bank, &twin.coins), Outcome::Cleared(_)));
}

fn receipt(bank: &mut Bank, coin: &Coin) -> Option<SpentCoin> {
    let request = StatusRequest { ys: vec![serial(&coin.secret)], keyset: Some(coin.id), receipts: true };
    let Outcome::Cleared(Answer::Status(mut states)) = bank.answer(&Call::Status(request)) else { panic!() };
    Some(SpentCoin { secret: coin.secret.clone(), receipt: *states.remove(0)?.receipt? })
}

/// A coin of 1 with the secret of a token's first coin, and with its memo.
fn cheap_twin(bank: &mut Bank, token: &Token) -> Token {
    bank.now += 1;
    bank.rotate();
    Token { memo: token.memo.clone(), ..bank.issue_with(&[(1, &token.coins[0].secret)]) }
}

/// wallet-2
#[test]
fn spent_twins_do_not_make_an_old_token_new_to_a_snapshot() {
    let (mut bank, _, mut lost) = world(0);
    let mut token = bank.issue(16);
    bank.now += 1;
    bank.rotate();
    token.coins.extend(bank.issue(16).coins);
    token.coins.iter().for_each(|coin| spend_twin(&mut bank, &coin.secret));
    lost.restart(&mut bank);
    let mut snapshot = lost.copy(&mut bank);
    let [first, second] = [&mut lost, &mut snapshot].map(|shop| {
        let invoice = shop.wallet.invoice(32, None, None).unwrap();
        let id = shop.wallet.receive_for(&token, invoice.id()).unwrap();
        closed(shop.finish(&mut bank, id).unwrap())
    });
    assert_eq!(first, cleared(32));
    assert!(is_refused(&second, Code::AlreadySpent), "{second:?}");
}

/// wallet-3
#[test]
fn a_spent_twin_does_not_hide_that_a_coin_of_a_payment_is_spent() {
    let (mut bank, mut lost, mut payee) = world(0);
    let (_, token) = lost.send(&mut bank, 1);
    bank.now += 1;
    bank.rotate();
    lost.restart(&mut bank);
    lost.fund(&mut bank, 7);
    let mut restored = User::restore(&mut bank, 1, Origin::Current, 300);
    payee.receive(&mut bank, &token).unwrap();
    spend_twin(&mut bank, &token.coins[0].secret);

    let id = restored.wallet.send(21).unwrap();
    for _ in 0..100 {
        for request in restored.wallet.requests().unwrap() {
            restored.wallet.handle(request.ticket, bank.answer(&request.call)).unwrap();
        }
    }
    assert!(matches!(restored.wallet.standing(id).unwrap(), Some(Standing::Handed(_))));
    assert_eq!(restored.available(), 1006 - 21);
}

/// wallet-13
#[test]
fn a_payee_that_has_forgotten_an_invoice_signs_only_for_its_amount() {
    let (mut bank, _, mut shop) = world(0);
    let token = legacy::unbound_token(&bank, &shop.wallet.invoice(21, None, Some(60)).unwrap(), &[1, 4, 16]);
    let twin = cheap_twin(&mut bank, &token);
    let mut restored = User::restore(&mut bank, 2, Origin::Current, 300);
    assert!(matches!(restored.receive(&mut bank, &twin), Err(Error::Lock(_))));
    assert_eq!(restored.receive(&mut bank, &token).unwrap(), cleared(21));
}

/// wallet-14
#[test]
fn a_refund_key_signs_only_for_the_amount_of_its_payment() {
    for is_restored in [false, true] {
        let (mut bank, mut payer, mut payee) = world(0);
        let token = payer.pay(&mut bank, &payee.wallet.invoice(64, None, Some(1)).unwrap()).unwrap();
        bank.now += 5;
        let twin = cheap_twin(&mut bank, &token);
        if is_restored {
            payer = User::restore(&mut bank, 1, Origin::Current, 300);
        }
        payer.restart(&mut bank);
        assert!(matches!(payer.receive(&mut bank, &twin), Err(Error::Lock(_) | Error::Coins(_))));
        assert_eq!(payer.receive(&mut bank, &token).unwrap(), cleared(64));
    }
}

/// wallet-5. A bank of 0.3.0 has given such receipts.
#[test]
fn a_signature_is_no_evidence_for_coins_that_are_worth_more_than_the_invoice() {
    let (mut bank, _, mut shop) = world(0);
    bank.allows_locked_twins = true;
    let invoice = shop.wallet.invoice(1, None, Some(60)).unwrap();
    let token = legacy::unbound_token(&bank, &invoice, &[1]);
    shop.receive(&mut bank, &token).unwrap();
    let coins = vec![receipt(&mut bank, &token.coins[0]).unwrap()];
    let mut shown = Evidence { invoice: Some(Box::new(invoice)), coins, keysets: Vec::new() };

    bank.now += 1;
    bank.rotate();
    let mut dear = bank.issue_with(&[(4096, &token.coins[0].secret)]).coins;
    dear[0].witness = shown.coins[0].receipt.witness.clone();
    assert!(matches!(spend(&mut bank, &dear), Outcome::Cleared(_)));
    shown.coins = vec![receipt(&mut bank, &dear[0]).unwrap()];
    assert_eq!((shown.verify(&bank.key()), shown.finding().to_payee), (Err(Forged::Overpaid), 0));
}

/// signet-4
#[test]
fn a_signature_is_no_evidence_for_a_twin_that_the_payer_took_back() {
    let (mut bank, mut payer, mut shop) = world(0);
    let invoice = shop.wallet.invoice(64, None, Some(60)).unwrap();
    let usual = payer.pay(&mut bank, &invoice).unwrap();
    let key = tallow_curve::schnorr::SecretKey::new(&[9; 32]).unwrap();
    let terms =
        Condition::parse(&usual.coins[0].secret).unwrap().unwrap().with_refund(bank.now + 60, Hex(key.public()));
    let secret = terms.to_secret(&lock::bind_nonce(random(), &usual.coins[0].id, 64)).unwrap();
    let token = Token { memo: usual.memo, ..bank.issue_with(&[(64, &secret)]) };
    assert_eq!(shop.receive(&mut bank, &token).unwrap(), cleared(64));
    let paid = receipt(&mut bank, &token.coins[0]).unwrap();

    bank.now += 61;
    bank.rotate();
    let twin = bank.issue_with(&[(64, &secret)]).coins.remove(0);
    let mut inputs = [twin.to_input()];
    lock::sign(&mut inputs, &[], None, &[&key], None).unwrap();
    let first = |witness: &Option<String>| Witness::parse(witness.as_deref()).unwrap().signatures[0];
    let signatures = vec![first(&inputs[0].witness), first(&paid.receipt.witness)];
    // Such a twin has no refund any more, but release 0.6.0 cleared this one, and its receipts last.
    let witness = Some(Witness { preimage: None, signatures }.to_json());
    let mut taken = tallow_cashu::Receipt { id: twin.id, witness, spent_by: Hex(random()), ..paid.receipt.clone() };
    let banks_key = tallow_curve::schnorr::SecretKey::new(&[1; 32]).unwrap();
    taken.signature = Hex(banks_key.sign(&taken.digest().0));
    let coins = vec![paid, SpentCoin { secret, receipt: taken }];
    let shown = Evidence { invoice: Some(Box::new(invoice)), coins, keysets: Vec::new() };
    assert_eq!(shown.verify(&bank.key()), Ok(Finding { to_payee: 64, to_other: 64, ..Finding::default() }));
}

/// purse-4
#[test]
fn evidence_proves_a_high_fee_and_is_believed_of_a_low_one() {
    for fee_ppk in [700, 100_000] {
        let (mut bank, mut payer, mut shop) = world(fee_ppk);
        payer.fund(&mut bank, 4096);
        let invoice = shop.wallet.invoice(28, None, Some(60)).unwrap();
        let token = payer.pay(&mut bank, &invoice).unwrap();
        // Releases up to 0.4.0 put no mark on locked coins, so only the lock's signatures tell.
        shop.wallet.receive(&token).unwrap();
        let Call::Swap(mut swap) = shop.next_swap(&mut bank).call else { unreachable!() };
        let signatures = Witness::parse(swap.inputs[0].witness.as_deref()).unwrap().signatures[..1].to_vec();
        swap.inputs[0].witness = Some(Witness { preimage: None, signatures }.to_json());
        assert!(matches!(bank.answer(&Call::Swap(swap)), Outcome::Cleared(_)));
        let mut shown = payer.evidence_of_settle(&mut bank, invoice.id());
        let truth = Ok(Finding { to_payee: token.amount(), ..Finding::default() });
        assert_eq!(shown.verify(&bank.key()), truth);
        // A keyset that does not match its id counts as none, which is what evidence from 0.3.0 has.
        shown.keysets[0].info.input_fee_ppk += 1;
        assert_eq!(shown.verify(&bank.key()), if fee_ppk == 700 { truth } else { Err(Forged::Overpaid) });
    }
}

/// purse-1
#[test]
fn a_witness_for_other_outputs_opens_nothing() {
    let (bank, _, mut shop) = world(0);
    let key = tallow_curve::schnorr::SecretKey::new(&[9; 32]).unwrap();
    let secret = Condition { sig_all: true, ..Condition::to_key(Hex(key.public())) }.to_secret(&random()).unwrap();
    let mut token = bank.issue_with(&[(8, &secret)]);
    token.coins[0].witness = Swap::unlocking(&token.coins, Vec::new(), &[&key]).unwrap().inputs.remove(0).witness;
    assert!(matches!(shop.wallet.receive(&token), Err(Error::Lock(_))));
}

#[test]
fn the_rest_of_an_old_token_comes_back_if_its_payee_has_killed_one_coin() {
    let (mut bank, mut payer, mut payee, id, token) = paid(Some(1));
    // Locks named no amount up to 0.4.0. This one gets the answer that such a coin would, once a twin of it is spent.
    bank.kill(&token.coins.iter().find(|coin| coin.amount == 4).unwrap().secret);
    bank.now += 5;
    assert!(matches!(payer.settle(&mut bank, id).unwrap(), Ending::Taken { back: 17, .. }));
    assert!(is_refused(&payee.receive(&mut bank, &token).unwrap(), Code::AlreadySpent));
}

/// twin-1
#[test]
fn no_twin_can_be_spent_of_a_coin_that_this_wallet_locks() {
    let (mut bank, _, mut payee, _, token) = paid(Some(60));
    bank.now += 1;
    bank.rotate();
    payee.restart(&mut bank);
    // It has the amount of the invoice, so the payee's key would sign for it.
    let killed = token.coins.iter().find(|coin| coin.amount == 16).unwrap();
    let twin = Token { memo: token.memo.clone(), ..bank.issue_with(&[(1, &killed.secret), (16, "a"), (4, "b")]) };
    assert!(matches!(payee.receive(&mut bank, &twin), Err(Error::Lock(_))));
    assert_eq!(payee.receive(&mut bank, &token).unwrap(), cleared(21));
}

/// reports-6
#[test]
fn the_witness_that_a_coin_carries_is_used() {
    use tallow_cashu::lock::Signers;
    let (mut bank, _, mut shop) = world(0);
    let other = tallow_curve::schnorr::SecretKey::new(&[9; 32]).unwrap();
    let [own, theirs] = [shop.wallet.seed().identity().public(), other.public()].map(Hex);
    let preimage = "p".repeat(32);
    let hashed = Condition::to_hash(secret_digest(&preimage), Signers::anyone());
    for condition in [
        Condition::to_key(theirs),
        Condition { payee: Signers { keys: vec![own, theirs], needed: 2 }, ..Condition::to_key(own) },
        hashed.clone().with_refund(900, own),
        Condition { locktime: Some(900), ..hashed },
    ] {
        let secret = condition.to_secret(&random()).unwrap();
        let mut token = bank.issue_with(&[(8, &secret)]);
        let witness = Witness::new(&secret_digest(&secret), &[&other], condition.hash.map(|_| Hex([b'p'; 32])));
        token.coins[0].witness = Some(witness.to_json());
        let needs_key = condition.payee.keys.contains(&own);
        let standing =
            shop.order(&mut bank, |shop| shop.receive_expecting(&token, For::Anything, needs_key.then_some(8)));
        assert_eq!(closed(standing.unwrap()), cleared(8));
    }
}

/// trail-2
#[test]
fn the_lasting_key_signs_only_for_a_token_of_the_amount_that_is_expected() {
    let (mut bank, _, mut shop) = world(0);
    let key = Hex(shop.wallet.seed().identity().public());
    let secret = tallow_cashu::lock::Condition::to_key(key).to_secret(&random()).unwrap();
    let [real, twin] = [4096, 1].map(|amount| bank.issue_with(&[(amount, &secret)]));
    let mut give =
        |token, expected| shop.order(&mut bank, |shop| shop.receive_expecting(token, For::Anything, expected));
    for expected in [None, Some(4096)] {
        assert!(matches!(give(&twin, expected), Err(Error::Unexpected)));
    }
    assert_eq!(closed(give(&real, Some(4096)).unwrap()), cleared(4096));
}
