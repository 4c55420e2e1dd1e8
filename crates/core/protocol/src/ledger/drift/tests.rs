use crate::Kind::*;
use crate::fixture::{self, START, claim, write};
use crate::*;
use proptest::prelude::*;
use std::collections::BTreeMap;
use tallow_cashu::Hex;
use tallow_cashu::treasury::{MeltQuote, Statement};

fn repair(writes: impl IntoIterator<Item = Write>, is_retry: bool) -> Claim {
    Claim { provisos: Provisos { is_repair: true, is_retry, ..Provisos::default() }, ..claim(writes) }
}

fn sum<'a>(writes: impl IntoIterator<Item = &'a Write>) -> BTreeMap<EpochNumber, Totals> {
    let mut totals = BTreeMap::<_, Totals>::new();
    writes.into_iter().for_each(|it| totals.entry(it.epoch).or_default().add(it.kind, it.denomination));
    totals
}

/// A bank that has issued 1,024 in epoch 1, and the records of that.
fn funded() -> (Ledger, Vec<Write>) {
    let (mut ledger, funding) = (Ledger::new(fixture::view(1)), [write(Note, 1, 1, 1024), write(Output, 1, 2, 1024)]);
    ledger.apply_claim(&claim(funding.clone()));
    (ledger, funding.into())
}

/// Begins the next generation with an unknown loss. Another history owed payouts worth `owed`.
fn recover(ledger: &mut Ledger, unrecorded: BTreeMap<EpochNumber, Totals>, has_pooled: bool, owed: u128) {
    let generation = Generation { number: ledger.view.generation.number + 1, nonce: 0 };
    let loss = Loss {
        generation,
        accepted: 0,
        bound: None,
        intact: 0,
        seconded: None,
        folders: Vec::new(),
        unrecorded,
        uncounted_through: has_pooled.then_some(2),
        feed_gap: FeedGap { doubtful: Doubtful { owed_at_most: owed, ..Doubtful::default() }, ..FeedGap::default() },
    };
    let first = Recovery::new(Term { generation, ..Term::default() }, Vec::new());
    ledger.apply_recovery(1, &Recovery { loss: Some(loss), mint_hold: Some(Hex([1; 8])), ..first });
}

fn recount(ledger: &mut Ledger, records: &[Write]) {
    let command = Command::Recount(ledger.recount(&sum(records)).into());
    // A second copy of the command changes nothing.
    [2, 3].into_iter().for_each(|position| ledger.apply_command(position, &command));
}

/// A recovery after which the stores hold just these records.
fn pool(ledger: &mut Ledger, records: &[Write]) {
    recover(ledger, BTreeMap::new(), true, 1 << 20);
    recount(ledger, records);
}

/// The spend with this number, and what it pays in fees and pays out.
fn spend(number: u64) -> (Claim, u128, u128) {
    let of = |writes: &[(Kind, EpochNumber, u64)]| {
        claim(
            writes.iter().zip(10 * number + 10..).map(|(&(kind, epoch, amount), key)| write(kind, epoch, key, amount)),
        )
    };
    match number % 5 {
        0 => (of(&[(Coin, 1, 8), (Coin, 1, 1), (Output, 1, 4), (Output, 2, 4)]), 1, 0),
        1 => {
            let melt = of(&[(Coin, 1, 16), (Output, BOOKS, 8), (Output, BOOKS, 2), (Output, 1, 4)]);
            (Claim { payout: Some(PayoutStep::Add(10).into()), ..melt }, 2, 10)
        }
        2 => (of(&[(Note, BOOKS, 32), (Output, BOOKS, 32)]), 0, 0),
        3 => (of(&[(Coin, BOOKS, 4), (Output, 1, 4)]), 0, 0),
        _ => (of(&[(Coin, BOOKS, 2), (Output, CANCELLED, 2)]), 0, 0),
    }
}

/// All that reports show of the money.
fn shown(ledger: &Ledger) -> impl PartialEq + std::fmt::Debug + use<> {
    let books = Vec::from_iter(ledger.all_books().filter(|(_, totals)| *totals != Totals::default()));
    let figures = Figure::ALL.map(|(it, _)| if it == Figure::UnknownLosses { 0 } else { ledger.figures()[it] });
    (books, figures, [ledger.deficit(), ledger.unmatched()], ledger.deposit_floor)
}

proptest! {
    /// The books count the first five spends. In each round some records of those and of five others go or come, by a recovery
    /// or by repair claims. The books must be those of a bank that got the same records in one step.
    #[test]
    fn the_books_depend_on_which_records_there_are_and_not_on_how_they_came(
        rounds in prop::collection::vec((any::<u32>(), 0..3u8), 1..6),
    ) {
        let ((mut counted, funding), spends) = (funded(), Vec::from_iter((0..10).map(spend)));
        spends[..5].iter().for_each(|(claim, ..)| counted.apply_claim(claim));
        let all = Vec::from_iter(spends.iter().flat_map(|(claim, ..)| claim.writes.clone()));
        let with = |bits: u32| Vec::from_iter((0..).zip(&all).filter(|(bit, _)| bits >> bit & 1 == 1).map(|it| it.1.clone()));
        let mut held = (1 << (all.len() / 2)) - 1;
        pool(&mut counted, &[with(held), funding.clone()].concat());
        let mut ledger = counted.clone();
        for (bits, way) in rounds.into_iter().chain([(u32::MAX, 0)]) {
            let written = ledger.totals.clone();
            if way == 0 {
                let (mut by_turnover, mut turnover) = (ledger.clone(), Turnover::default());
                for part in with(bits & !held).chunks(3) {
                    let claim = repair(part.to_vec(), true);
                    prop_assert_eq!(ledger.check(&claim), Ok(()));
                    ledger.apply_claim(&claim);
                    turnover.add_encoded(&mut &borsh::to_vec(&claim).unwrap()[..], |_| {}).unwrap();
                }
                by_turnover.apply_turnover(&turnover);
                prop_assert_eq!(&by_turnover, &ledger);
                // A recovery tells by the totals that a copy from before lacks these.
                prop_assert_eq!(ledger.totals == written, with(bits & !held).is_empty());
                held |= bits;
            } else {
                // A recovery that loses a range can only say that it may have lost everything.
                recover(&mut ledger, if way == 1 { written.clone() } else { BTreeMap::new() }, true, 0);
                held = bits;
                recount(&mut ledger, &[with(held), funding.clone()].concat());
            }
            let (records, mut direct) = ([with(held), funding.clone()].concat(), counted.clone());
            pool(&mut direct, &records);
            prop_assert_eq!(shown(&ledger), shown(&direct));
            prop_assert!(sum(&records).iter().all(|(epoch, totals)| ledger.recorded(*epoch) == [*totals; 2]));
            prop_assert!(written.iter().all(|(epoch, before)| before.since(&ledger.totals[epoch]) == Totals::default()));
            prop_assert!(ledger.is_balanced() && ledger.statements(ledger.statement_days()).iter().all(Statement::adds_up));
        }
        // Every record is there now. The other history's fees are no income of this one.
        let (fees, payouts) = spends.iter().fold((0, 0), |(fees, payouts), it| (fees + it.1, payouts + it.2));
        prop_assert_eq!(BTreeMap::from_iter(ledger.all_books()), sum(all.iter().chain(&funding)));
        prop_assert_eq!([ledger.fees, ledger.unmatched(), ledger.deficit()], [fees / 2, fees / 2, 0]);
        prop_assert_eq!([ledger.payouts.total_value(), ledger.payouts.owed_value()], [payouts; 2]);
        prop_assert_eq!((ledger.deposits_owed(), ledger.lacks_records()), (2 * (32 - 4 - 2), false));
    }
}

/// A swap's inputs were pooled alone, and its outputs by the next recovery (weft-3).
#[test]
fn outputs_that_are_pooled_after_their_inputs_leave_no_fee_and_no_deficit() {
    let (mut ledger, mut records) = funded();
    for (kind, unmatched) in [(Coin, 8), (Output, 0)] {
        records.push(write(kind, 1, 3, 8));
        pool(&mut ledger, &records);
        assert_eq!([ledger.fees, ledger.deficit(), ledger.unmatched()], [0, 0, unmatched]);
    }
}

/// With no record left, the retry is an ordinary claim. A backup that is pooled afterwards has the same records.
#[test]
#[ignore = "known bug: quake-1"]
#[should_panic(expected = "the books count one melt twice")]
fn a_melt_that_is_lost_whole_and_retried_counts_once_when_its_backup_is_pooled() {
    let ((mut ledger, funding), (melt, ..)) = (funded(), spend(1));
    ledger.apply_claim(&melt);
    let before = shown(&ledger);
    pool(&mut ledger, &funding);
    ledger.apply_claim(&melt);
    pool(&mut ledger, &[funding, melt.writes.to_vec()].concat());
    assert_eq!(shown(&ledger), before, "the books count one melt twice");
}

/// However the backup is pooled, no report passes the doubled figures off as exact (quake-1).
#[test]
fn books_that_may_count_a_spend_twice_say_by_how_much() {
    let ((mut ledger, funding), (melt, ..)) = (funded(), spend(1));
    let stated = |ledger: &Ledger| ledger.statements(ledger.statement_days())[0].unrecorded;
    let all = [funding.clone(), melt.writes.to_vec()].concat();
    ledger.apply_claim(&melt);
    assert_eq!(stated(&ledger), 0);
    pool(&mut ledger, &funding);
    assert_eq!(stated(&ledger), 16);
    let mut backup_first = ledger.clone();
    pool(&mut backup_first, &all);
    assert_eq!((backup_first.payouts.total_value(), stated(&backup_first)), (10, 0));
    ledger.apply_claim(&melt);
    pool(&mut ledger, &all);
    assert_eq!((ledger.payouts.total_value(), stated(&ledger)), (20, 16));
}

/// For a fee of 1 each, a fork swapped 63 coins of 2, and one of 64 that is spent here too (trail-9).
#[test]
fn fees_hide_no_coin_that_was_honoured_twice() {
    let (mut ledger, mut records) = funded();
    records.extend((0..63).flat_map(|n| [write(Coin, 1, 10 + n, 2), write(Output, 1, 10 + n, 1)]));
    records.extend((0..6).map(|n| write(Output, 1, 100 + n, 1 << n)).chain([write(Output, DISPLACED, 3, 64)]));
    pool(&mut ledger, &records);
    assert_eq!([ledger.honoured_twice(), ledger.fees, ledger.deficit()], [64, 0, 0]);
}

#[test]
fn a_payout_for_a_coin_that_is_spent_here_too_is_a_deficit() {
    let (mut ledger, mut records) = funded();
    records.extend([write(Output, BOOKS, 3, 8), write(Note, DEPOSIT_FEED, 4, 1), write(Coin, DEPOSIT_FEED, 5, 1)]);
    recover(&mut ledger, BTreeMap::new(), true, 0);
    let stale = Recount { generation: Generation::default(), ..ledger.recount(&sum(&records)) };
    ledger.apply_command(2, &Command::Recount(stale.into()));
    assert_eq!((ledger.deficit(), ledger.awaits_recount()), (0, true));
    let last_deposit = ledger.last_deposit();
    recount(&mut ledger, &records);
    assert_eq!((ledger.deficit(), ledger.payouts.total_value(), ledger.last_deposit()), (8, 8, last_deposit));
    assert_eq!((ledger.deposits_owed(), ledger.payouts.owed_value()), (0, 0), "the other history had paid it");
}

#[test]
fn a_retry_moves_no_money_while_a_loss_has_only_an_estimate() {
    let ((mut ledger, _), (melt, ..)) = (funded(), spend(1));
    ledger.apply_claim(&melt);
    let everything = ledger.totals.clone();
    recover(&mut ledger, everything, false, 0);
    let before = shown(&ledger);
    ledger.apply_claim(&repair(melt.writes, true));
    assert_eq!((shown(&ledger), ledger.awaits_recount()), (before, false));
}

#[test]
fn an_estimate_hides_pooled_records_only_until_a_recount() {
    let (mut ledger, mut records) = funded();
    records.extend([
        write(Note, BOOKS, 3, 8),
        write(Output, BOOKS, 3, 8),
        write(Coin, 1, 4, 1),
        write(Output, 1, 4, 1),
    ]);
    pool(&mut ledger, &records);
    let everything = ledger.totals.clone();
    recover(&mut ledger, everything, false, 0);
    recount(&mut ledger, &records[2..]);
    assert_eq!((ledger.deposits_owed(), ledger.unrecorded(1).notes), (8, 1024));
}

#[test]
fn a_tail_that_the_books_count_is_not_counted_again_when_it_is_adopted() {
    let ((mut ledger, _), (melt, ..)) = (funded(), spend(1));
    let tail = [melt, claim([write(Coin, DEPOSIT_FEED, 3, 1), write(Note, DEPOSIT_FEED, 4, 1)])];
    tail.iter().for_each(|claim| ledger.apply_claim(claim));
    let (before, rewritten) = (shown(&ledger), sum(tail.iter().flat_map(|claim| &claim.writes)));
    // The first recovery is interrupted, and the second goes on from its log.
    for position in [2, 4] {
        let adoption = crate::Adoption { rewritten: rewritten.clone(), ..Default::default() };
        let recovery = Recovery { adoption, ..Recovery::new(Term::default(), Vec::new()) };
        ledger.apply_recovery(position, &recovery);
        assert!(ledger.lacks_records());
        tail.iter().for_each(|claim| ledger.apply_claim(&repair(claim.writes.clone(), false)));
        assert_eq!((&shown(&ledger), ledger.last_deposit(), ledger.lacks_records()), (&before, 1, false));
    }
}

fn refile(ledger: &Ledger, writes: &[Write], is_retry: bool) -> Claim {
    let quote = MeltQuote { amount: 8, nonce: Hex([0; 16]), destination: String::new() };
    let claim = Claim { payout: Some(PayoutStep::Refile(quote).into()), ..repair(writes.to_vec(), is_retry) };
    ledger.file_payout(&claim, (Term::default(), 1)).unwrap()
}

#[test]
fn only_a_proven_retry_passes_what_holds_new_payments_back() {
    let (mut lossy, _) = funded();
    recover(&mut lossy, BTreeMap::new(), false, 0);
    let (coin, paused) = (write(Coin, 1, 3, 8), Service::Payouts);
    let terms = Terms { limits: Limits { payout: Some(4), ..Limits::default() }, ..lossy.view.terms.clone() };
    let cases: [(Command, &[Write], bool, Objection); 7] = [
        (Command::Audit, &[write(Output, 1, 4, 8)], false, Objection::CreatesValue),
        (Command::Audit, &[write(Coin, 1, 3, 4)], true, Objection::CreatesValue),
        (Command::Audit, &[write(Coin, 1, 3, 2048)], false, Objection::Overdraft(1)),
        (Command::Audit, &[write(Coin, BOOKS, 3, 8)], false, Objection::MintsHeld),
        (Command::Time(START + 30), std::slice::from_ref(&coin), false, Objection::Epoch(1)),
        (
            Command::Pause { service: paused, paused: true },
            std::slice::from_ref(&coin),
            true,
            Restriction::Paused(paused).into(),
        ),
        (Command::SetTerms(terms.into()), std::slice::from_ref(&coin), true, Restriction::Payout(4).into()),
    ];
    for (command, writes, is_melt, objection) in cases {
        let mut ledger = lossy.clone();
        ledger.apply_command(2, &command);
        let of = |is_retry| if is_melt { refile(&ledger, writes, is_retry) } else { repair(writes.to_vec(), is_retry) };
        assert_eq!([false, true].map(|is_retry| ledger.check(&of(is_retry))), [Err(objection), Ok(())]);
    }
    let paid = refile(&lossy, &[coin], false);
    assert_eq!(lossy.check(&paid), Ok(()));
    // Its coin would pass for a fee.
    assert_eq!(lossy.check(&Claim { provisos: Provisos::default(), ..paid }), Err(Objection::CreatesValue));
}

#[test]
fn a_coin_that_the_books_count_as_spent_overdraws_nothing_when_it_is_written_again() {
    let ((mut ledger, records), coin) = (funded(), write(Coin, 1, 3, 1024));
    ledger.apply_claim(&claim([coin.clone()]));
    pool(&mut ledger, &records);
    assert_eq!(ledger.check(&repair([coin.clone()], false)), Ok(()));
    ledger.apply_claim(&repair([coin], false));
    assert_eq!(ledger.check(&repair([write(Coin, 1, 4, 1)], false)), Err(Objection::Overdraft(1)));
}

#[test]
fn not_even_a_proven_retry_may_write_just_anything() {
    let ((mut ledger, _), output) = (funded(), write(Output, 1, 4, 8));
    let check = |ledger: &Ledger, writes: &[Write]| ledger.check(&repair(writes.to_vec(), true));
    assert_eq!(check(&ledger, std::slice::from_ref(&output)), Err(Objection::CreatesValue), "nothing was lost");
    recover(&mut ledger, BTreeMap::new(), false, 0);
    assert_eq!(check(&ledger, &[output.clone(), output.clone()]), Err(Objection::RepeatedKey));
    assert_eq!(check(&ledger, &[write(Output, 9, 4, 8)]), Err(Objection::Epoch(9)));
    assert_eq!(check(&ledger, &[write(Coin, DEPOSIT_FEED, 4, 1)]), Err(Objection::Misnumbered));
    let rejection = Some(PayoutStep::Reject { number: 1, amount: 8 }.into());
    assert_eq!(
        ledger.check(&Claim { payout: rejection, ..repair([output.clone()], true) }),
        Err(Objection::Misnumbered)
    );
    for command in [Command::Freeze { epoch: 1, frozen: true }, Command::Time(START + 1000)] {
        let mut ledger = ledger.clone();
        ledger.apply_command(2, &command);
        assert_eq!(check(&ledger, std::slice::from_ref(&output)), Err(Objection::Epoch(1)));
    }
}

#[test]
fn a_recovery_lowers_what_is_at_risk_and_never_raises_it() {
    let View { treasury_keys, epochs, members, placement, .. } = fixture::view(1);
    let (terms, paused, later_receipt_keys, controls, at_risk) = Default::default();
    let amendment =
        Amendment { treasury_keys, epochs, members, placement, terms, paused, later_receipt_keys, controls, at_risk };
    let (mut ledger, _) = funded();
    for (at_risk, left) in [(None, None), (Some(8), Some(8)), (None, Some(8)), (Some(9), Some(8)), (Some(0), Some(0))] {
        let amendment = Some(Amendment { at_risk, ..amendment.clone() });
        ledger.apply_recovery(1, &Recovery { amendment, ..Recovery::new(Term::default(), Vec::new()) });
        assert_eq!(ledger.at_risk, left);
    }
}
