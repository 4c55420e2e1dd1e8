//! Retries of spends of which a recovery has lost some records. Most tests try every set of slots that it could lose.

use super::deposits::{self, call};
use super::losses::after_each_loss;
use super::*;
use std::collections::BTreeSet;
use tallow_cashu::treasury::{MeltRequest, QuoteState};
use tallow_cashu::{SaleNames, note_digest};
use tallow_protocol::{CHANGE, PayoutStep, QUOTE_INDEX, Service, VOUCHERS};

fn is_input(record: &Record) -> bool {
    (record.epoch, record.kind) == (1, Kind::Coin)
}

fn is_index_entry(record: &Record) -> bool {
    record.epoch == QUOTE_INDEX
}

fn count(rig: &Rig, is_it: fn(&Record) -> bool) -> usize {
    rig.records.iter().filter(|it| is_it(it)).count()
}

/// The records in order. Index entries are left out, since a retry writes none while one is left.
fn sorted(rig: &Rig) -> Vec<Record> {
    let keys = BTreeSet::from_iter(rig.records.iter().map(|it| (it.key, it.epoch_table())));
    assert_eq!(keys.len(), rig.records.len(), "a record is written twice");
    let mut records = Vec::from_iter(rig.records.iter().filter(|it| !is_index_entry(it)).cloned());
    records.sort_by_key(|it| (it.key, it.epoch_table()));
    records
}

/// The answer and the records that a spend gives in a bank that has lost nothing.
fn whole(spend: impl Fn(&mut Rig) -> Outcome) -> (Outcome, Vec<Record>) {
    let mut rig = Rig::new();
    (spend(&mut rig), sorted(&rig))
}

/// Loses the records that this picks.
fn lose(rig: &mut Rig, is_lost: impl Fn(&Record) -> bool) {
    rig.records.retain(|record| !is_lost(record));
    rig.view.generation.number += 1;
}

/// Whether the last claim was a repair claim, and whether it said that a record proves it to be a retry.
fn kind_of_claim(rig: &mut Rig) -> Option<[bool; 2]> {
    rig.claim.take().map(|claim| [claim.provisos.is_repair, claim.provisos.is_retry])
}

fn swap(rig: &mut Rig) -> Outcome {
    let mut swap = rig.swap("a", "b");
    swap.inputs.push(rig.coin("c", 4));
    swap.outputs.push(rig.output("d", 4));
    rig.run(Operation::Swap(swap))
}

fn quote() -> MeltQuote {
    MeltQuote::with_seed(4, "x".into(), seed_fingerprint(&[3; 32]), Hex([1; 16]))
}

/// Melts two coins of 8 for 4. The first two blanks get the change.
fn melt_as(rig: &mut Rig, quote: MeltQuote, coins: [&str; 2], blanks: [&str; 3]) -> Outcome {
    let (inputs, outputs) = (coins.map(|it| rig.coin(it, 8)).into(), blanks.map(|it| rig.output(it, 0)).into());
    rig.run(call(Call::Melt(MeltRequest { quote, inputs, outputs: Some(outputs) })))
}

fn melt(rig: &mut Rig) -> Outcome {
    melt_as(rig, quote(), ["a", "d"], ["b", "c", "e"])
}

/// A retry once wrote only lost inputs, and was refused for its own outputs if no input was left (relic-19).
#[test]
fn whatever_is_lost_of_a_swap_its_retry_writes_all_of_it_in_one_claim() {
    let (answer, records) = whole(swap);
    let check = |rig: &mut Rig, is_proven: bool| {
        let (left, _) = (rig.records.len(), rig.claim.take());
        if left < records.len() {
            rig.apply(1, &Command::Freeze { epoch: 1, frozen: true });
            assert_eq!(swap(rig), Outcome::Unknown(Doubt::Frozen));
            rig.apply(2, &Command::Freeze { epoch: 1, frozen: false });
        }
        assert_eq!((swap(rig), sorted(rig)), (answer.clone(), records.clone()));
        assert_eq!(rig.claim.as_ref().map_or(0, |it| it.writes.len()), records.len() - left);
        assert_eq!(kind_of_claim(rig), (left < records.len()).then_some([left > 0, is_proven]));
        rig.apply(3, &Command::Freeze { epoch: 1, frozen: true });
        assert_eq!((swap(rig), kind_of_claim(rig)), (answer.clone(), None));
        rig.apply(4, &Command::Freeze { epoch: 1, frozen: false });
    };
    after_each_loss(|rig| _ = swap(rig), is_input, check);
}

/// A freed coin of a revoked keyset could once be recouped after its retry had been answered (relic-19).
#[test]
fn a_retry_spends_freed_coins_that_are_revoked_or_expired() {
    for spend in [swap, melt] {
        let (answer, records) = whole(spend);
        let steps = |rig: &mut Rig| {
            spend(rig);
            rig.reseed();
            rig.revoke();
            rig.view.epochs[0].state = tallow_protocol::EpochState::Expired;
        };
        let check = |rig: &mut Rig, is_proven: bool| {
            let before = sorted(rig);
            match spend(rig) {
                retry if is_proven => assert_eq!((&retry, &sorted(rig)), (&answer, &records)),
                retry => assert_eq!((code(retry), sorted(rig)), (Code::KeysetExpired, before)),
            }
        };
        after_each_loss(steps, |it| it.spend.is_some(), check);
    }
}

#[test]
fn whatever_is_lost_of_a_mint_its_retry_writes_all_of_it() {
    let steps = |rig: &mut Rig| {
        assert_eq!(rig.report(1, "a"), deposits::recorded());
        rig.mint(1, "x")
    };
    let (answer, records) = whole(steps);
    let of_mint =
        Vec::from_iter(records.iter().filter(|it| it.epoch == 1 || (it.epoch, it.kind) == (BOOKS, Kind::Coin)));
    for lost in 0..1 << of_mint.len() {
        let mut rig = Rig::new();
        steps(&mut rig);
        lose(&mut rig, |record| of_mint.iter().position(|it| *it == record).is_some_and(|at| lost >> at & 1 == 1));
        assert_eq!((rig.mint(1, "x"), sorted(&rig)), (answer.clone(), records.clone()));
    }
}

/// If a lost note came back as a coin, the books would show its keyset as overdrawn.
#[test]
fn a_lost_note_comes_back_as_a_note_and_a_coin_never_does() {
    let as_notes = |rig: &mut Rig| {
        let note = |secret: &str| {
            let y = Hex(rig.tools.backend.hash_to_curve(&[secret.as_bytes()])[0].to_bytes());
            let backing = Backing::Note(Hex(rig.treasury.sign(&note_digest(&rig.keyset(1), 8, &y).0)));
            Proof { backing, ..rig.coin(secret, 8) }
        };
        let (inputs, outputs) = (vec![note("a"), note("b")], vec![rig.output("c", 16)]);
        rig.run(Operation::Swap(SwapRequest { inputs, outputs, sale: None }))
    };
    let as_coins = |rig: &mut Rig| {
        let (inputs, outputs) = (vec![rig.coin("a", 8), rig.coin("b", 8)], vec![rig.output("c", 16)]);
        rig.run(Operation::Swap(SwapRequest { inputs, outputs, sale: None }))
    };
    for first in [as_notes, as_coins] {
        let (mut rig, (answer, records)) = (Rig::new(), whole(first));
        first(&mut rig);
        let lost = rig.records[0].clone();
        lose(&mut rig, |record| *record == lost);
        assert_eq!((as_notes(&mut rig), sorted(&rig)), (answer, records));
    }
}

#[test]
fn subscribers_hear_of_the_coins_that_a_retry_spends() {
    let mut rig = Rig::new();
    let mut request = rig.swap("a", "b");
    request.inputs.push(rig.coin("c", 8));
    request.outputs[0].amount = 16;
    rig.run(Operation::Swap(request.clone()));
    let lost = rig.records[0].clone();
    lose(&mut rig, |record| *record == lost);
    let (mut task, need) = rig.start(Operation::Swap(request));
    assert!(matches!(rig.finish(&mut task, need), Outcome::Swapped(_)) && rig.records.contains(&lost));
    assert_eq!(task.spent(&Outcome::Swapped(tallow_cashu::SwapResponse { signatures: Vec::new() })).count(), 2);
}

/// Whoever searches for a spend with the tag of an output must still pay for that output, at the amount on record.
#[test]
fn a_tag_proves_no_retry() {
    let mut rig = Rig::new();
    let request = rig.swap("a", "b");
    let answer = rig.run(Operation::Swap(request.clone()));
    rig.records.retain(|record| record.kind == Kind::Output);
    let (left, run) = (rig.records.clone(), |rig: &mut Rig| rig.run(Operation::Swap(request.clone())));
    assert_eq!(code(run(&mut rig)), Code::AlreadySigned, "this bank has lost nothing");

    rig.view.generation.number += 1;
    let mut forged = request.clone();
    forged.inputs[0].backing = rig.coin("z", 8).backing;
    assert_eq!(code(rig.run(Operation::Swap(forged))), Code::ProofInvalid);
    assert_eq!(code(rig.run(Operation::Swap(rig.swap("z", "b")))), Code::AlreadySigned);
    rig.records[0].denomination = Denomination::of(4).unwrap();
    assert_eq!((code(run(&mut rig)), rig.records.len()), (Code::AlreadySigned, 1));
    rig.records = left;
    assert_eq!((run(&mut rig), kind_of_claim(&mut rig)), (answer, Some([true, false])));
}

fn sell(rig: &mut Rig, from: &str, to: &str) -> Outcome {
    let sale = tallow_cashu::Sale { name: Hex([7; 32]), expiry: None };
    rig.run(Operation::Swap(SwapRequest { sale: Some(SaleNames::from(sale)), ..rig.swap(from, to) }))
}

#[test]
fn a_swap_is_not_refused_for_the_sale_that_it_has_collected() {
    let (mut rig, (answer, records)) = (Rig::new(), whole(|rig| sell(rig, "a", "b")));
    sell(&mut rig, "a", "b");
    lose(&mut rig, |record| record.epoch == 1);
    assert_eq!(code(sell(&mut rig, "y", "z")), Code::SaleCollected);
    assert_eq!((sell(&mut rig, "a", "b"), sorted(&rig)), (answer, records));
}

/// The leader takes a revoked coin only beside a voucher, and takes no key twice.
#[test]
fn a_recoup_of_which_only_the_voucher_is_left_brings_another() {
    let mut rig = Rig::new();
    rig.run(Operation::Swap(rig.swap("a", "b")));
    rig.reseed();
    rig.revoke();
    let (before, recoup) = (rig.records.clone(), rig.swap_across("b", "c", true));
    let answer = rig.run(recoup.clone());
    lose(&mut rig, |record| record.epoch != VOUCHERS && !before.contains(record));
    assert_eq!((rig.run(recoup), sorted(&rig).len()), (answer, before.len() + 4));
    assert!(rig.claim.unwrap().writes.iter().any(|write| write.epoch == VOUCHERS));
}

/// A retry once took a freed coin and gave no change for it (ledger-2). This also covers relic-21, relic-24, stitch-1 and
/// stitch-4.
#[test]
fn whatever_is_lost_of_a_melt_its_retry_brings_back_its_coins_its_change_and_one_payout() {
    let (answer, records) = whole(melt);
    let check = |rig: &mut Rig, is_proven: bool| {
        let (index_entries, left, _) = (count(rig, is_index_entry), rig.records.len(), rig.claim.take());
        let is_paid = index_entries > 0;
        assert_eq!(rig.melt_quote(Call::MeltQuote(quote())).state == QuoteState::Paid, is_paid);
        assert!(!is_paid || code(melt_as(rig, quote(), ["y", "z"], ["x", "w", "v"])) == Code::QuotePaid);
        assert_eq!(rig.records.len(), left);

        if is_proven {
            // In this order the spare blank would get change, if the retry went by the request.
            melt_as(rig, quote(), ["d", "a"], ["e", "c", "b"]);
        } else {
            melt(rig);
        }
        assert_eq!(
            (sorted(rig), count(rig, is_index_entry)),
            (records.clone(), if index_entries > 0 { index_entries } else { 2 })
        );
        let step = rig.claim.as_ref().and_then(|claim| claim.payout.clone()).map(|step| *step);
        let filing = if left > 0 { PayoutStep::Refile(quote()) } else { PayoutStep::Owe(quote()) };
        assert_eq!(step, (index_entries == 0).then_some(filing));
        assert!(kind_of_claim(rig).is_none_or(|kind| kind == [left > 0, is_proven]));
        assert_eq!((melt(rig), kind_of_claim(rig)), (answer.clone(), None));
    };
    after_each_loss(|rig| _ = melt(rig), |it| it.spend.is_some(), check);
}

/// The first melt's retry then takes no freed coin, and is answered only if one of its coins is on record.
#[test]
fn other_coins_complete_a_quote_whose_payout_is_lost_and_it_is_filed_once() {
    let answer = whole(melt).0;
    let check = |rig: &mut Rig, is_filed: bool| {
        if is_filed {
            return;
        }
        let has_coin = count(rig, is_input) > 0;
        assert!(matches!(melt_as(rig, quote(), ["y", "z"], ["x", "w", "v"]), Outcome::Treasury(_)));
        let before = rig.records.clone();
        match melt(rig) {
            retry if has_coin => assert_eq!(retry, answer),
            retry => assert_eq!(code(retry), Code::QuotePaid),
        }
        assert_eq!(code(melt_as(rig, quote(), ["s", "t"], ["p", "q", "r"])), Code::QuotePaid);
        assert_eq!((&rig.records, count(rig, is_index_entry)), (&before, 2));
    };
    after_each_loss(|rig| _ = melt(rig), is_index_entry, check);
}

/// Release 0.5.0 wrote no index entries even for a quote that a later wallet had made, and any recovery reopened such a quote (kb-22).
#[test]
fn a_quote_that_an_earlier_release_melted_is_paid_without_index_entries() {
    let mut rig = Rig::new();
    melt(&mut rig);
    lose(&mut rig, is_index_entry);
    rig.records.iter_mut().filter(|it| it.kind == Kind::Output).for_each(|output| output.witness = None);
    assert_eq!(rig.melt_quote(Call::MeltQuote(quote())).state, QuoteState::Paid);
    // These coins may be the melt's own, if a loss took their records.
    let before = rig.records.clone();
    assert_eq!(melt_as(&mut rig, quote(), ["y", "z"], ["x", "w", "v"]), Outcome::Unknown(Doubt::Ambiguous));
    assert_eq!(rig.records, before);
    rig.view.generation = Default::default();
    assert_eq!(code(melt_as(&mut rig, quote(), ["y", "z"], ["x", "w", "v"])), Code::QuotePaid);
}

#[test]
fn a_mended_melt_keeps_its_change_through_a_second_loss() {
    let (mut rig, (answer, records)) = (Rig::new(), whole(melt));
    melt(&mut rig);
    lose(&mut rig, is_index_entry);
    melt(&mut rig);
    lose(&mut rig, |record| !is_index_entry(record));
    assert_eq!((melt(&mut rig), sorted(&rig)), (answer, records));
}

/// One coin once bought two payouts: a rival took it after the loss, and a retry then filed the lost payout (ledger-1).
#[test]
fn a_retry_files_no_payout_for_a_coin_that_a_rival_holds() {
    let answer = whole(melt).0;
    let check = |rig: &mut Rig, is_filed: bool| {
        if !matches!(rig.run(Operation::Swap(rig.swap("d", "rival"))), Outcome::Swapped(_)) {
            return;
        }
        let before = rig.records.clone();
        match melt(rig) {
            retry if is_filed => assert_eq!((&retry, count(rig, is_input)), (&answer, 2)),
            retry => assert_eq!((code(retry), &rig.records), (Code::AlreadySpent, &before)),
        }
    };
    after_each_loss(|rig| _ = melt(rig), is_index_entry, check);
}

#[test]
fn a_retry_files_no_payout_if_a_rival_takes_a_coin_while_its_claim_is_on_the_way() {
    let mut rig = Rig::new();
    melt(&mut rig);
    let kept = rig.records[0].key.slot();
    lose(&mut rig, |record| record.key.slot() != kept);
    let inputs = vec![rig.coin("a", 8), rig.coin("d", 8)];
    let outputs = Some(["b", "c", "e"].map(|it| rig.output(it, 0)).into());
    let (mut task, mut need) = rig.start(call(Call::Melt(MeltRequest { quote: quote(), inputs, outputs })));
    while !matches!(need, Need::Claim(..)) {
        need = rig.give(&mut task, rig.read(&need, &[]));
    }
    rig.run(Operation::Swap(rig.swap("d", "rival")));
    let again = rig.give(&mut task, Progress::Claimed(Claimed::ReadAgain(NOW)));
    assert_eq!((code(rig.finish(&mut task, again)), count(&rig, is_index_entry)), (Code::AlreadySpent, 0));
}

#[test]
fn a_retry_files_no_payout_for_a_freed_coin_that_has_been_redeemed() {
    let mut rig = Rig::new();
    melt(&mut rig);
    let kept = rig.records[0].key.slot();
    lose(&mut rig, |record| record.key.slot() != kept);
    rig.expire();
    assert!(matches!(rig.redeem(&rig.coin("d", 8), "new"), Outcome::Swapped(_)));
    assert_eq!((code(melt(&mut rig)), count(&rig, is_index_entry)), (Code::AlreadySpent, 0));
}

/// A second record of the coin would pass for payment, and hide the deficit (ember-5).
#[test]
fn a_swaps_retry_does_not_write_a_freed_coin_that_has_been_redeemed() {
    let mut rig = Rig::new();
    let answer = swap(&mut rig);
    lose(&mut rig, |record| is_input(record) && record.denomination.amount() == 4);
    rig.expire();
    assert!(matches!(rig.redeem(&rig.coin("c", 4), "new"), Outcome::Swapped(_)));
    let before = rig.records.clone();
    assert_eq!((swap(&mut rig), &rig.records), (answer, &before));
}

/// Release 0.6.0 kept one change record for all inputs, so a loss could take it and leave a coin (ledger-2).
#[test]
fn a_retry_of_an_earlier_release_takes_no_freed_coin_without_giving_its_change() {
    let steps = |rig: &mut Rig| {
        melt(rig);
        let copies = Vec::from_iter(rig.records.extract_if(.., |it| it.epoch == CHANGE));
        let key = rig.tools.secrets.change_key(&copies[0].spend.unwrap());
        rig.records.push(Record { key, ..copies[0].clone() });
    };
    let answer = whole(melt).0;
    let check = |rig: &mut Rig, has_change_record: bool| {
        let (before, coins) = (rig.records.clone(), count(rig, is_input));
        match (melt(rig), coins) {
            (retry, 1) if !has_change_record => assert_eq!((code(retry), &rig.records), (Code::AlreadySpent, &before)),
            // The payout is paid for, and filing it takes nothing from the customer.
            (Outcome::Treasury(_), 2) if !has_change_record => assert_eq!(count(rig, is_index_entry), 2),
            (retry, _) => assert!(retry == answer && count(rig, is_input) == 2 && count(rig, is_index_entry) > 0),
        }
    };
    after_each_loss(steps, |it| matches!(it.epoch, CHANGE | QUOTE_INDEX), check);
}

/// Release 0.5.0 wrote no index entries, so nothing tells whether such a payout is on file (shim-1).
#[test]
fn a_retry_takes_no_freed_coin_for_a_payout_that_it_cannot_file() {
    let (mut rig, quote) = (Rig::new(), MeltQuote { amount: 16, nonce: Hex([1; 16]), destination: "x".into() });
    let old = MeltRequest { quote, inputs: vec![rig.coin("a", 8), rig.coin("d", 8)], outputs: None };
    rig.record_old_melt(&old);
    let freed = rig.records[0].key.slot();
    lose(&mut rig, |record| record.key.slot() == freed);
    let before = rig.records.clone();
    assert!(matches!(rig.run(call(Call::Melt(old))), Outcome::Treasury(_)));
    assert_eq!(rig.records, before);
}

/// Other coins could once complete a torn melt in a claim that no pause or limit stopped (ledger-5).
#[test]
fn a_pause_stops_every_melt_that_is_not_proven_to_be_a_retry() {
    let mut rig = Rig::new();
    melt(&mut rig);
    lose(&mut rig, |record| record.epoch != BOOKS);
    rig.apply(1, &Command::Pause { service: Service::Payouts, paused: true });
    let paused = tallow_protocol::Restriction::Paused(Service::Payouts);
    melt_as(&mut rig, quote(), ["y", "z"], ["x", "w", "v"]);
    let mut ledger = Ledger::new(rig.view.clone());
    ledger.apply_command(1, &Command::RaiseLoss(16));
    let claim = ledger.file_payout(&rig.claim.unwrap(), Default::default()).unwrap();
    assert_eq!(ledger.check(&claim), Err(paused.into()));
    ledger.apply_command(2, &Command::Pause { service: Service::Payouts, paused: false });
    assert_eq!(ledger.check(&claim), Ok(()));
}

/// A client can find two spends with one tag in a second. The second would pay for an output again, or for a melt that no
/// feed lists (scribe-1).
#[test]
fn after_a_recovery_that_lost_nothing_no_output_passes_for_a_remnant() {
    for has_tag in [true, false] {
        let mut rig = Rig::new();
        swap(&mut rig);
        lose(&mut rig, is_input);
        rig.records.iter_mut().filter(|_| !has_tag).for_each(|output| output.witness = None);
        rig.has_lost_nothing = true;
        assert_eq!(code(swap(&mut rig)), Code::AlreadySigned);
    }
}

/// A refusal would contradict the first answer, and make the wallet drop its new coins (relic-19).
#[test]
fn a_request_that_may_be_the_retry_of_an_earlier_releases_spend_is_not_refused() {
    let mut rig = Rig::new();
    swap(&mut rig);
    lose(&mut rig, is_input);
    rig.records.iter_mut().for_each(|output| output.witness = None);
    assert_eq!(swap(&mut rig), Outcome::Unknown(Doubt::Ambiguous));
    rig.view.generation = Default::default();
    assert_eq!(code(swap(&mut rig)), Code::AlreadySigned, "a bank that was never recovered has every input");
}

#[test]
#[ignore = "known bug: relic-19"]
#[should_panic(expected = "a retry is refused for its own output")]
fn a_retry_is_known_by_an_output_that_an_earlier_release_wrote() {
    let mut rig = Rig::new();
    let answer = swap(&mut rig);
    lose(&mut rig, is_input);
    rig.records.iter_mut().for_each(|output| output.witness = None);
    assert!(swap(&mut rig) == answer, "a retry is refused for its own output");
}

#[test]
#[ignore = "known bug: kb-22"]
#[should_panic(expected = "a sale is collected twice")]
fn a_sale_whose_name_is_lost_is_not_collected_again() {
    let mut rig = Rig::new();
    sell(&mut rig, "a", "b");
    lose(&mut rig, |record| tallow_protocol::is_sales(record.epoch));
    assert!(matches!(sell(&mut rig, "y", "z"), Outcome::Refused(_)), "a sale is collected twice");
}
