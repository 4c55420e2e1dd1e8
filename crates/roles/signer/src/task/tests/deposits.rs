use super::*;
use tallow_cashu::treasury::Gap;
use tallow_cashu::treasury::{
    self as api, Call, DepositPage, DepositQuery, MintQuote, PAYMENT_BYTES_MAX, QuoteVersion,
};
use tallow_protocol::{DEPOSIT_FEED, deposits};

pub fn call(call: Call) -> Operation {
    Operation::Treasury(Box::new(call))
}

pub fn deposit(rig: &Rig, quote: &MintQuote, payment: &str, key: &schnorr::SecretKey) -> Operation {
    let digest = api::Deposit::digest(&rig.view.charter.receipt_key, &quote.request(), payment);
    let signature = Hex(key.sign(&digest.0));
    call(Call::Deposit(api::Deposit { request: quote.request(), payment: payment.into(), challenge: None, signature }))
}

pub fn quote(n: u64) -> MintQuote {
    MintQuote { version: QuoteVersion::V2, amount: 5, nonce: Hex(u128::from(n).to_le_bytes()), pubkey: None }
}

/// The rig blanks the signature, so that all such answers are equal.
pub fn recorded() -> Outcome {
    Outcome::Treasury(Box::new(api::Answer::Recorded { signature: Hex([0; 64]) }))
}

pub fn is_cancelled(outcome: Outcome) -> bool {
    matches!(outcome, Outcome::Treasury(answer) if matches!(*answer, api::Answer::Cancelled(_)))
}

impl Rig {
    /// Reports that a payment has paid the `n`th quote.
    pub fn report(&mut self, n: u64, payment: &str) -> Outcome {
        self.run(deposit(self, &quote(n), payment, &self.treasury))
    }

    fn cancellation(&self, quote: &MintQuote, expiry: u64) -> Operation {
        self.signed_cancellation(quote, expiry, false)
    }

    fn signed_cancellation(&self, quote: &MintQuote, expiry: u64, again: bool) -> Operation {
        let (bank, request) = (&self.view.charter.receipt_key, quote.request());
        let signature = Hex(self.treasury.sign(&Cancellation::digest(bank, &request, expiry, again).0));
        call(Call::Cancel(Cancellation { challenge: None, request, expiry, again, signature }))
    }

    pub fn cancel(&mut self, n: u64) -> Outcome {
        self.run(self.cancellation(&quote(n), u64::MAX))
    }

    pub fn cancel_again(&mut self, n: u64) -> Outcome {
        self.run(self.signed_cancellation(&quote(n), u64::MAX, true))
    }

    /// Mints the `n`th quote, to outputs that follow from `secret`.
    pub fn mint(&mut self, n: u64, secret: &str) -> Outcome {
        let outputs = vec![self.output(secret, 4), self.output(&secret.repeat(2), 1)];
        self.run(call(Call::Mint(api::MintRequest { quote: quote(n), outputs, signature: None })))
    }

    fn query(&self, after: u64, expiry: u64) -> Operation {
        let signature = Hex(self.treasury.sign(&DepositQuery::digest(&self.view.charter.receipt_key, after, expiry).0));
        call(Call::Deposits(DepositQuery { challenge: None, after, expiry, signature }))
    }

    #[track_caller]
    pub fn page(&mut self, after: u64) -> DepositPage {
        let Outcome::Treasury(answer) = self.run(self.query(after, u64::MAX)) else { panic!("there is no page") };
        let api::Answer::Deposits(api::SignedPage { page, signature }) = *answer else { panic!("{answer:?}") };
        assert!(schnorr::verify(&self.view.charter.receipt_key.0, &page.digest(after, u64::MAX).0, &signature.0));
        page
    }
}

/// books-1
#[test]
fn the_answer_to_a_cancellation_cannot_be_collected_before_the_treasury_sends_it() {
    let mut rig = Rig::new();
    assert_eq!(rig.report(1, "a"), recorded());
    rig.cancel(1);
    let Operation::Treasury(genuine) = rig.signed_cancellation(&quote(1), u64::MAX, true) else { unreachable!() };
    let Call::Cancel(genuine) = *genuine else { unreachable!() };
    let guessed = Cancellation { signature: Hex([0; 64]), ..genuine.clone() };
    let confirms = [guessed, genuine.clone()].map(|order| {
        let Outcome::Treasury(answer) = rig.run(call(Call::Cancel(order))) else { panic!("a retry gets a 200") };
        let api::Answer::Cancelled(api::Attested { signature }) = *answer else { panic!("{answer:?}") };
        schnorr::verify(&rig.view.charter.receipt_key.0, &genuine.answer_digest().0, &signature.0)
    });
    assert_eq!(confirms, [false, true]);
}

#[test]
fn a_payment_funds_one_request_and_is_never_sent_back_once_it_has() {
    let mut rig = Rig::new();
    assert_eq!([rig.report(1, "a"), rig.report(2, "b"), rig.report(1, "a")], [(); 3].map(|()| recorded()));
    let records = rig.records.len();
    let refusals = [(3, "a"), (2, "a"), (2, "c")].map(|(n, payment)| code(rig.report(n, payment)));
    assert_eq!(refusals, [Code::PaymentReused, Code::PaymentReused, Code::QuotePaid]);
    assert_eq!(rig.records.len(), records);
    assert_eq!(rig.report(3, "c"), recorded());
}

#[test]
fn a_lagging_store_changes_no_answer() {
    let mut rig = Rig::new();
    assert_eq!([rig.report(1, "a"), rig.report(2, "b")], [recorded(), recorded()]);
    let mut answer = |n, lagging: &[usize]| {
        let (mut task, _) = rig.start(deposit(&rig, &quote(n), "a", &rig.treasury));
        let read = rig.give(&mut task, Progress::Refreshed(NOW));
        let need = rig.give(&mut task, rig.read(&read, lagging));
        rig.finish(&mut task, need)
    };
    assert_eq!(answer(1, &[2, 3, 4]), recorded(), "a retry whose payment id is seen before its request");
    assert_eq!(answer(1, &[0, 3]), recorded(), "a retry whose request is seen before anything that names the payment");
    assert_eq!(code(answer(2, &[0])), Code::PaymentReused, "a paid request, with the payment id not seen yet");
}

#[test]
fn a_replaced_key_gets_no_verdict_on_a_deposit_but_can_retry_one() {
    let mut rig = Rig::new();
    assert_eq!(rig.report(1, "a"), recorded());
    let new = schnorr::SecretKey::new(&[9; 32]).unwrap();
    rig.apply(2, &Command::TreasuryKeys(vec![Hex(new.public())]));
    assert_eq!(rig.report(1, "a"), recorded());
    for (n, payment) in [(2, "b"), (1, "b"), (2, "a"), (2, "")] {
        assert!(matches!(rig.report(n, payment), Outcome::Unauthorized(_)));
    }
    assert!(matches!(rig.run(rig.query(0, u64::MAX)), Outcome::Unauthorized(_)));
    rig.treasury = new;
    assert_eq!(rig.report(2, "b"), recorded());
    assert!(matches!(rig.run(rig.query(0, fixture::START)), Outcome::Unauthorized(why) if why.contains("expired")));
}

#[test]
fn a_claim_is_dated_no_later_than_the_keys_that_checked_it() {
    let rig = Rig::new();
    let (mut task, _) = rig.start(deposit(&rig, &quote(1), "a", &rig.treasury));
    assert!(matches!(rig.give(&mut task, Progress::Refreshed(NOW)), Need::Read(_, NOW)));
    let ahead = Reading { answers: vec![Answer::Absent; 7].into(), absent_at: NOW + 5, found_by: 0 };
    assert!(matches!(rig.give(&mut task, Progress::Read(ahead)), Need::Claim(NOW, _)));
}

#[test]
fn a_report_whose_twin_commits_just_before_the_key_is_replaced_is_not_refused() {
    let mut rig = Rig::new();
    let (mut task, _) = rig.start(deposit(&rig, &quote(1), "a", &rig.treasury));
    let read = rig.give(&mut task, Progress::Refreshed(NOW));
    let nothing_yet = rig.read(&read, &[]);
    assert_eq!(rig.report(1, "a"), recorded());
    rig.apply(2, &Command::TreasuryKeys(Vec::new()));
    let need = rig.give(&mut task, nothing_yet);
    assert_eq!(rig.finish(&mut task, need), recorded());
}

#[test]
fn even_a_retry_of_a_report_or_a_cancellation_waits_for_the_leader() {
    let mut rig = Rig::new();
    assert!(rig.report(1, "a") == recorded() && is_cancelled(rig.cancel(1)));
    for retry in [deposit(&rig, &quote(1), "a", &rig.treasury), rig.cancellation(&quote(1), u64::MAX)] {
        assert!(matches!(rig.start(retry).1, Need::Refresh));
    }
}

#[test]
fn a_payment_id_is_neither_empty_nor_too_long() {
    let mut rig = Rig::new();
    for payment in [String::new(), "x".repeat(PAYMENT_BYTES_MAX + 1)] {
        assert_eq!(code(rig.report(1, &payment)), Code::Malformed);
    }
    assert_eq!(rig.report(1, &"x".repeat(PAYMENT_BYTES_MAX)), recorded());
}

#[test]
fn a_page_resumes_anywhere_and_names_what_is_lost() {
    let mut rig = Rig::new();
    assert_eq!(rig.page(0), DepositPage { deposits: Vec::new(), missing: Vec::new(), last: 0 });
    (1..=1002).for_each(|n| assert_eq!(rig.report(n, &format!("payment {n}")), recorded()));
    for (after, count) in [(0, 1000), (1, 1000), (1000, 2), (1002, 0), (u64::MAX, 0)] {
        let page = rig.page(after);
        assert_eq!((page.deposits.len(), page.last), (count, 1002));
        for (index, item) in page.deposits.into_iter().enumerate() {
            let n = after + 1 + index as u64;
            assert_eq!((item.number, item.request, item.payment), (n, quote(n).request(), format!("payment {n}")));
        }
    }
    let lost = [1001, 1002].map(|number| (DEPOSIT_FEED, deposits::item_lookup(number, 0).key));
    rig.records.retain(|record| !lost.contains(&(record.epoch, record.key)));
    let page = rig.page(999);
    assert_eq!((page.deposits.len(), page.end(), page.missing), (1, Some(1002), vec![Gap { first: 1001, last: 1002 }]));
}

#[test]
fn one_page_passes_over_any_number_of_skipped_numbers() {
    const SKIPPED: u64 = 1 << 40;
    let mut rig = Rig::new();
    assert_eq!(rig.report(1, "a"), recorded());
    rig.deposits.skip_deposit_numbers(SKIPPED);
    assert_eq!(rig.report(2, "b"), recorded());
    let mut read = |after| {
        let DepositPage { deposits, missing, last } = rig.page(after);
        assert_eq!(last, SKIPPED + 2);
        (deposits.iter().map(|item| item.number).collect::<Vec<_>>(), missing)
    };
    let gap = |first| vec![Gap { first, last: SKIPPED + 1 }];
    assert_eq!([0, 1, 7].map(&mut read), [(vec![1], gap(2)), (vec![], gap(2)), (vec![], gap(8))]);
    assert_eq!(read(SKIPPED + 1), (vec![SKIPPED + 2], vec![]));
}

#[test]
fn only_a_bank_of_the_first_release_takes_a_request_without_a_checksum() {
    let mut rig = Rig::new();
    let [old, older] = [1, 2].map(|n| MintQuote { version: QuoteVersion::V1, ..quote(n) });
    let report = |rig: &mut Rig, quote, payment| rig.run(deposit(rig, quote, payment, &rig.treasury));
    assert_eq!((code(report(&mut rig, &old, "a")), rig.records.len()), (Code::Malformed, 0));
    rig.is_v1_bank = true;
    assert_eq!(report(&mut rig, &old, "a"), recorded());

    // Release 0.2.0 would have booked it at any bank.
    rig.is_v1_bank = false;
    assert_eq!(report(&mut rig, &old, "a"), recorded());
    assert_eq!([&old, &older].map(|quote| code(report(&mut rig, quote, "b"))), [Code::QuotePaid, Code::Malformed]);
    assert!(is_cancelled(rig.run(rig.cancellation(&old, u64::MAX))));
}

#[test]
fn a_cancellation_and_a_mint_exclude_each_other_and_earlier_answers_stand() {
    let mut rig = Rig::new();
    assert_eq!(rig.cancel(1), Outcome::Unknown(Doubt::NotPaid));
    assert_eq!([rig.report(1, "a"), rig.report(2, "b")], [recorded(), recorded()]);
    let feed = rig.page(0);
    assert!(matches!(rig.mint(2, "x"), Outcome::Swapped(_)));
    assert!(is_cancelled(rig.cancel(1)) && is_cancelled(rig.cancel(1)) && rig.report(1, "a") == recorded());
    let refusals = [rig.cancel(2), rig.mint(1, "y"), rig.report(1, "c"), rig.report(3, "a")].map(code);
    assert_eq!(refusals, [Code::QuoteIssued, Code::QuoteIssued, Code::QuotePaid, Code::PaymentReused]);
    assert_eq!(rig.page(0), feed);
    let cancelled = [1, 2].map(|n| match rig.run(call(Call::MintQuote(quote(n)))) {
        Outcome::Treasury(ref answer) if let api::Answer::MintQuote(quote) = &**answer => {
            (quote.state, quote.cancelled)
        }
        other => panic!("{other:?}"),
    });
    assert_eq!(cancelled, [true, false].map(|cancelled| (api::QuoteState::Issued, cancelled)));
}

#[test]
fn a_cancellation_needs_the_present_key_and_expires_unless_it_is_a_retry() {
    let mut rig = Rig::new();
    assert_eq!([rig.report(1, "a"), rig.report(2, "b")], [recorded(), recorded()]);
    assert!(is_cancelled(rig.cancel(1)));
    assert!(matches!(rig.run(rig.cancellation(&quote(2), fixture::START)), Outcome::Unauthorized(_)));
    assert!(is_cancelled(rig.run(rig.cancellation(&quote(1), fixture::START))));
    rig.apply(2, &Command::TreasuryKeys(Vec::new()));
    assert!([2, 3].iter().all(|n| matches!(rig.cancel(*n), Outcome::Unauthorized(_))));
    assert!(is_cancelled(rig.cancel(1)));
}

/// page-1
#[test]
fn slow_stores_give_short_pages_that_miss_no_deposit_and_get_past_a_gap() {
    let mut rig = Rig::new();
    (1..=300).for_each(|n| assert_eq!(rig.report(n, &n.to_string()), recorded()));
    // A fork's items lie in the gap, behind a hole.
    let hole = Vec::from_iter((101..=250).map(|number| deposits::item_lookup(number, 0).key));
    rig.records.retain(|record| !hole.contains(&record.key));
    rig.deposits.deposit_gaps.push(Gap { first: 51, last: 1 << 40 });
    rig.lookup_time = Duration::from_millis(20);
    let (mut after, mut numbers) = (0, Vec::new());
    while after < 1 << 40 {
        let (began, page) = (rig.now, rig.page(after));
        assert!(rig.now - began < Duration::from_secs(2), "a page outlasted its request");
        assert!(rig.now < Duration::from_secs(30), "the reader crawls through the gap");
        numbers.extend(page.deposits.iter().map(|deposit| deposit.number));
        after = page.end().unwrap();
    }
    assert!(numbers.into_iter().eq((1..=100).chain(251..=300)));
}
