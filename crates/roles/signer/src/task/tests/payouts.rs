//! Pages of payouts, when forks have used their numbers or records are lost.

use super::*;
use tallow_cashu::treasury::{self as api, Gap, MeltQuote, PayoutPage, PayoutQuery, Rejection};
use tallow_protocol::{Claim, PayoutStep, Recovery, Term, payout_file};

fn quote(amount: u64) -> MeltQuote {
    MeltQuote { amount, nonce: Hex([1; 16]), destination: "x".into() }
}

/// Files a payout of each amount in this ledger, as a leader of this term would, and returns their records.
fn file(ledger: &mut Ledger, term: Term, amounts: impl Iterator<Item = u64>) -> Vec<Record> {
    let file = |amount| {
        let melt = Claim { payout: Some(Box::new(PayoutStep::Owe(quote(amount)))), ..fixture::claim([]) };
        let claim = ledger.file_payout(&melt, (term, 1)).unwrap();
        ledger.apply_claim(&claim);
        claim.into_records()
    };
    amounts.flat_map(file).collect()
}

impl Rig {
    fn payouts(&mut self, list: fn(PayoutQuery) -> Call, after: u64) -> PayoutPage {
        let digest = PayoutQuery::digest(&self.view.charter.receipt_key, after, u64::MAX);
        let query =
            PayoutQuery { challenge: None, after, expiry: u64::MAX, signature: Hex(self.treasury.sign(&digest.0)) };
        let Outcome::Treasury(answer) = self.run(Operation::Treasury(list(query).into())) else { panic!("no page") };
        match *answer {
            api::Answer::Payouts(it) => it.page,
            api::Answer::Doubtful(it) => it.page,
            other => panic!("{other:?} is no page"),
        }
    }

    fn reject(&mut self, number: u64, amount: u64) {
        assert!(matches!(self.try_to_reject(number, amount), Outcome::Treasury(_)));
    }

    fn try_to_reject(&mut self, number: u64, amount: u64) -> Outcome {
        let mut order =
            Rejection { number, quote: quote(amount), expiry: u64::MAX, again: false, signature: Hex([0; 64]) };
        order.signature = Hex(self.treasury.sign(&order.digest(&self.view.charter.receipt_key).0));
        self.run(Operation::Treasury(Call::Reject(order).into()))
    }

    /// Accepts an unknown loss, and pools the payouts of these forks.
    fn lose(&mut self, forks: &[tallow_protocol::Payouts]) {
        self.deposits.apply_command(1, &Command::RaiseLoss(1));
        let mut loss = self.deposits.losses[0].clone();
        loss.feed_gap.doubtful = self.deposits.newly_doubtful_payouts(0, forks);
        self.deposits.apply_recovery(2, &Recovery { loss: Some(loss), ..Recovery::new(Term::default(), Vec::new()) });
    }
}

fn amounts(page: &PayoutPage) -> Vec<u64> {
    page.payouts.iter().map(|payout| payout.amount).collect()
}

/// treasury-known-edge-13
#[test]
fn every_forks_payouts_are_doubtful_and_none_is_in_the_feed() {
    let mut rig = Rig::new();
    rig.records = file(&mut rig.deposits, Term::default(), 1..600);
    let forks = [(1, 600..1199), (2, 1199..1300)].map(|(nonce, amounts)| {
        let mut fork = Ledger::new(rig.view.clone());
        rig.records.extend(file(&mut fork, Term { nonce, ..Term::default() }, amounts));
        fork.payouts
    });
    rig.lose(&forks);
    let first = rig.payouts(Call::Doubtful, u64::MAX);
    let second = rig.payouts(Call::Doubtful, first.numbers().min().unwrap() - 1);
    let mut all = [amounts(&first), amounts(&second)].concat();
    all.sort_unstable();
    assert!(first.payouts.len() <= PAGE_ITEMS_MAX && all.into_iter().eq(1..1300));
    assert!(amounts(&rig.payouts(Call::Payouts, 0)).into_iter().eq(1..600));
}

#[test]
fn either_copy_keeps_a_payout_and_a_page_passes_numbers_that_have_nothing_to_pay() {
    let mut rig = Rig::new();
    let records = file(&mut rig.deposits, Term::default(), 1..=1004);
    let is_left = |record: &Record| match payout_file::FiledPayout::read(record).unwrap().number {
        1 | 1004 => true,
        number => [1002, 1003].into_iter().zip(payout_file::SLOTS).any(|it| it == (number, record.key.slot())),
    };
    rig.records = records.into_iter().filter(is_left).collect();
    rig.lose(&[]);
    rig.reject(1, 1);
    // Pooling keeps the money of a fork's refund, and not its listing.
    rig.records.retain(|record| record.epoch != DEPOSIT_FEED);
    let page = rig.payouts(Call::Payouts, 0);
    assert_eq!((amounts(&page), page.rejected.len()), (vec![1002, 1003, 1004], 1));
    assert_eq!(page.missing, [Gap { first: 2, last: 1001 }]);
    assert_eq!(rig.payouts(Call::Doubtful, 1001).missing, page.missing);
}

/// pool-5
#[test]
fn a_repeated_rejection_leaves_the_same_owed_whatever_a_loss_took_of_the_first() {
    let losses: [fn(&Record) -> bool; 3] = [|_| false, |record| record.epoch == DEPOSIT_FEED, |_| true];
    let mut owed = Vec::new();
    for (is_lost, is_counted) in losses.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut rig = Rig::new();
        rig.records = file(&mut rig.deposits, Term::default(), [64, 16].into_iter());
        rig.lose(&[]);
        rig.deposits.losses[0].unrecorded.insert(DEPOSIT_FEED, Default::default());
        let (before, filed) = (rig.deposits.payouts.clone(), rig.records.clone());
        rig.reject(1, 64);
        rig.records.retain(|record| filed.contains(record) || !is_lost(record));
        if !is_counted {
            rig.deposits.payouts = before;
        }
        for _ in 0..2 {
            rig.reject(1, 64);
            owed.push(rig.deposits.payouts.owed_value());
        }
    }
    assert_eq!(owed, [16; 12]);
}

/// page-1
#[test]
fn slow_stores_give_short_pages_that_miss_no_payout() {
    let mut rig = Rig::new();
    rig.records = file(&mut rig.deposits, Term::default(), 1..=1100);
    assert_eq!(rig.payouts(Call::Payouts, 0).payouts.len(), PAGE_ITEMS_MAX);
    rig.lookup_time = Duration::from_millis(20);
    let mut all = Vec::new();
    while all.len() < 1100 {
        let began = rig.now;
        all.extend(amounts(&rig.payouts(Call::Payouts, all.len() as u64)));
        assert!(rig.now - began < Duration::from_secs(2), "a page outlasted its request");
    }
    assert!(all.into_iter().eq(1..=1100));
}

/// stitch-5. Release 0.5.0 derived every refund from the lasting secret, whatever the quote's nonce.
#[test]
fn a_quote_with_a_password_that_release_0_5_0_rejected_is_not_refunded_again() {
    let (mut rig, quote) = (Rig::new(), MeltQuote::with_password(8, "x".into(), Hex([1; 16])));
    let melt = Claim { payout: Some(Box::new(PayoutStep::Owe(quote.clone()))), ..fixture::claim([]) };
    let melt = rig.deposits.file_payout(&melt, (Term::default(), 1)).unwrap();
    let nonce = blake3::keyed_hash(&blake3::derive_key("tallow v5 refund nonces", &[1; 32]), &quote.digest().0);
    let refund = format!("refund1-8-{}00", &nonce.to_hex()[..32]).parse::<MintQuote>().unwrap().request();
    let [payment, request] = [quote.digest(), refund.digest()].map(|it| rig.tools.secrets.request_key(&it));
    let listing = tallow_protocol::deposits::listing(&refund, &format!("rejected {quote}"), payment, request);
    let writes = listing.into_iter().chain(traces::money(&refund, &rig.known())).collect();
    let payout = Some(Box::new(PayoutStep::Reject { number: 1, amount: 8 }));
    let rejection = Claim { spend: Rejection::spend_id(&quote), writes, payout, ..Claim::blank() };
    for claim in [melt, rig.deposits.number_deposit(&rejection).unwrap()] {
        rig.deposits.apply_claim(&claim);
        rig.records.extend(claim.into_records());
    }

    let (page, records) = (rig.payouts(Call::Payouts, 0), rig.records.clone());
    assert_eq!((page.payouts.len(), page.rejected.len()), (0, 1), "the feed offers a payout that was refunded");
    assert!(rig.melt_quote(Call::MeltQuote(quote.clone())).rejected);
    let mut order = Rejection { number: 1, quote, expiry: u64::MAX, again: false, signature: Hex([0; 64]) };
    order.signature = Hex(rig.treasury.sign(&order.digest(&rig.view.charter.receipt_key).0));
    let Outcome::Treasury(answer) = rig.run(Operation::Treasury(Call::Reject(order).into())) else { panic!() };
    assert!(matches!(*answer, api::Answer::Rejected(it) if it.request == refund) && rig.records == records);
}

/// coffer-7
#[test]
fn no_payout_is_rejected_under_the_number_zero() {
    let mut rig = Rig::new();
    let melt = api::MeltRequest { quote: quote(8), inputs: vec![rig.coin("a", 8)], outputs: None };
    rig.run(Operation::Treasury(Call::Melt(melt).into()));
    assert_eq!(rig.try_to_reject(0, 8), Outcome::Unknown(Doubt::NotPaid));
}

/// The refund is on record already, so the old key moves no money (sim-51).
#[test]
fn a_replaced_key_can_list_a_pooled_rejection_but_make_no_new_one() {
    let mut rig = Rig::new();
    rig.records = file(&mut rig.deposits, Term::default(), [8, 4].into_iter());
    let books = rig.deposits.clone();
    rig.reject(1, 8);
    rig.records.retain(|record| record.epoch != DEPOSIT_FEED);
    (rig.deposits, rig.view.generation.number) = (books, 1);
    rig.lose(&[]);
    rig.apply(3, &Command::TreasuryKeys(vec![Hex(schnorr::SecretKey::new(&[9; 32]).unwrap().public())]));
    let before = rig.records.len();
    rig.reject(1, 8);
    assert!(matches!(rig.try_to_reject(2, 4), Outcome::Unauthorized(_)));
    assert!(rig.records.len() > before && rig.records[before..].iter().all(|record| record.epoch == DEPOSIT_FEED));
}

/// spool-4
#[test]
fn a_rejection_whose_money_was_pooled_is_completed_even_once_it_has_expired() {
    let mut rig = Rig::new();
    rig.records = file(&mut rig.deposits, Term::default(), [8].into_iter());
    let books = rig.deposits.clone();
    let mut order =
        Rejection { number: 1, quote: quote(8), expiry: fixture::START + 5, again: false, signature: Hex([0; 64]) };
    order.signature = Hex(rig.treasury.sign(&order.digest(&rig.view.charter.receipt_key).0));
    let order = Operation::Treasury(Call::Reject(order).into());
    let first = rig.run(order.clone());
    rig.records.retain(|record| record.epoch != DEPOSIT_FEED);
    (rig.deposits, rig.view.generation.number) = (books, 1);
    rig.lose(&[]);
    rig.pass(10, 3);
    for _ in 0..2 {
        assert_eq!(rig.run(order.clone()), first);
        let payouts = &rig.deposits.payouts;
        assert_eq!((payouts.owed_value(), payouts.rejected_value(), rig.deposits.last_deposit()), (0, 8, 1));
    }
}
