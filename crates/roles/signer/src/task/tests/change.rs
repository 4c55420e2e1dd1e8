//! Melts that overpay (NUT-08).

use super::*;
use tallow_cashu::RestoreRequest;
use tallow_cashu::treasury::{self as api, MeltRequest};

/// Melts a coin of 16 for `amount`, with blanks made from these secrets.
fn melt(rig: &Rig, amount: u64, blanks: &[&str]) -> Operation {
    let quote = MeltQuote::with_password(amount, "account 7".into(), Hex([1; 16]));
    let outputs = Some(blanks.iter().map(|secret| rig.output(secret, 0)).collect());
    Operation::Treasury(Box::new(Call::Melt(MeltRequest { quote, inputs: vec![rig.coin("a", 16)], outputs })))
}

#[track_caller]
fn change(outcome: Outcome) -> Vec<BlindSignature> {
    let Outcome::Treasury(answer) = outcome else { panic!("expected a melt's answer, not {outcome:?}") };
    let api::Answer::MeltQuote(response) = *answer else { panic!("expected a melt's answer, not {answer:?}") };
    response.change
}

#[test]
fn the_leading_blanks_get_the_change_and_keep_their_amounts_in_any_order() {
    let mut rig = Rig::new();
    let first = change(rig.run(melt(&rig, 11, &["b", "c", "d"])));
    assert_eq!(Vec::from_iter(first.iter().map(|it| it.amount)), [1, 4]);
    let records = rig.records.clone();
    assert_eq!(change(rig.run(melt(&rig, 11, &["b", "c", "d"]))), first);
    assert_eq!(change(rig.run(melt(&rig, 11, &["d", "c", "b"]))), [first[1], first[0]]);
    assert_eq!(rig.records, records);

    let outputs = ["b", "c", "d"].map(|secret| rig.output(secret, 0)).into();
    let Outcome::Restored(restored) = rig.run(Operation::Restore(RestoreRequest { outputs })) else { panic!() };
    assert_eq!(restored.signatures, first);
    for others in [&["b", "c"][..], &["b", "c", "e"]] {
        assert_eq!(code(rig.run(melt(&rig, 11, others))), Code::AlreadySpent);
    }
}

#[test]
fn the_loser_of_a_race_between_two_orders_gets_the_winners_amounts_from_a_store_that_has_them() {
    let mut rig = Rig::new();
    let (mut task, read) = rig.start(melt(&rig, 11, &["c", "b"]));
    assert!(matches!(rig.give(&mut task, rig.read(&read, &[])), Need::Claim(..)));
    let first = change(rig.run(melt(&rig, 11, &["b", "c"])));
    let again = rig.give(&mut task, Progress::Claimed(Claimed::ReadAgain(NOW)));
    let blanks = rig.give(&mut task, rig.read(&again, &[]));
    assert_eq!(task.input_count(), 0);
    let lagging = rig.give(&mut task, rig.read(&blanks, &[0]));
    assert_eq!(change(rig.finish(&mut task, lagging)), [first[1], first[0]]);
}

/// change-2
#[test]
fn a_spare_blank_can_be_used_again_and_changes_no_retry() {
    let mut rig = Rig::new();
    let first = rig.run(melt(&rig, 8, &["b", "c"]));
    assert!(matches!(rig.run(Operation::Swap(rig.swap("z", "c"))), Outcome::Swapped(_)));
    for blanks in [["b", "c"], ["c", "b"]] {
        assert_eq!(rig.run(melt(&rig, 8, &blanks)), first);
    }
}

/// change-1
#[test]
fn a_retry_gets_its_change_after_the_blanks_keyset_is_archived() {
    let mut rig = Rig::new();
    let first = rig.run(melt(&rig, 11, &["b", "c", "d"]));
    assert_eq!(retry_with_blanks_archived(&mut rig), first);
    age_change_record(&mut rig);
    rig.view.epochs[0].state = tallow_protocol::EpochState::Archived;
    assert_eq!(retry_with_blanks_archived(&mut rig), first);
}

fn retry_with_blanks_archived(rig: &mut Rig) -> Outcome {
    let is_blank = |epoch_table: tallow_protocol::EpochTable| {
        (epoch_table.epoch, epoch_table.table) == (1, tallow_protocol::Table::Outputs)
    };
    let (mut task, mut need) = rig.start(melt(rig, 11, &["b", "c", "d"]));
    while let Need::Read(lookups, _) = &need {
        let Progress::Read(mut reading) = rig.read(&need, &[]) else { unreachable!() };
        let answers = lookups.iter().zip(&mut reading.answers);
        let archived = answers
            .filter(|(lookup, _)| matches!(lookup.scope, Scope::EpochTable(epoch_table) if is_blank(epoch_table)));
        archived.for_each(|(_, answer)| *answer = Answer::Archived);
        need = rig.give(&mut task, Progress::Read(reading));
    }
    rig.finish(&mut task, need)
}

#[test]
fn a_melt_whose_change_cannot_be_given_spends_nothing() {
    let mut rig = Rig::new();
    rig.run(Operation::Swap(rig.swap("z", "signed")));
    let records = rig.records.clone();
    for (amount, blanks, expected) in [
        (11, &[][..], Code::Unbalanced),
        (11, &["b"], Code::Unbalanced),
        (17, &["b"], Code::Unbalanced),
        (11, &["b", "b"], Code::DuplicateOutputs),
        (11, &["b", "signed"], Code::AlreadySigned),
    ] {
        assert_eq!(code(rig.run(melt(&rig, amount, blanks))), expected);
    }
    assert_eq!(rig.records, records);
}

/// The order is no part of the spend id, so once another order has cleared, the refused request is a retry of it.
#[test]
fn a_refusal_for_a_blank_is_final_for_that_order_of_the_blanks() {
    let mut rig = Rig::new();
    rig.run(Operation::Swap(rig.swap("z", "signed")));
    let [refused, other] = [["signed", "b"], ["b", "signed"]].map(|blanks| melt(&rig, 12, &blanks));
    (0..2).for_each(|_| assert_eq!(code(rig.run(refused.clone())), Code::AlreadySigned));
    let first = change(rig.run(other));
    assert_eq!((first.len(), change(rig.run(refused))), (1, first));
}

#[test]
fn the_fee_is_no_change_and_without_change_the_blanks_are_no_part_of_the_spend() {
    let mut rig = Rig::new();
    rig.view.epochs[0].fee_ppk = 1500;
    assert_eq!(change(rig.run(melt(&rig, 14, &["b", "b"]))), []);
    assert_eq!(change(rig.run(melt(&rig, 14, &[]))), []);
    rig.records.clear();
    assert_eq!(change(rig.run(melt(&rig, 10, &["b"])))[0].amount, 4);
}

/// The same melt, with another backing for its input.
fn backed_by(backing: Backing, mut melt: Operation) -> Operation {
    let Operation::Treasury(call) = &mut melt else { unreachable!() };
    let Call::Melt(request) = &mut **call else { unreachable!() };
    request.inputs[0].backing = backing;
    melt
}

/// Leaves only the ranks in the change record, as release 0.5.0 wrote it.
fn age_change_record(rig: &mut Rig) {
    let record = rig.records.iter_mut().find(|record| record.epoch == tallow_protocol::CHANGE).unwrap();
    let bytes = record.witness.take().unwrap();
    record.witness = Some(bytes[2 + 8 + 4..bytes.len() - 1].into());
}

/// coffer-1
#[test]
fn a_retry_that_changes_the_kind_of_its_input_gets_the_change_that_was_committed() {
    for (is_note, is_old) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = Rig::new();
        rig.view.epochs[0].fee_ppk = 1000;
        let y = Hex(rig.tools.backend.hash_to_curve(&[b"a"])[0].to_bytes());
        let note = Backing::Note(Hex(rig.treasury.sign(&tallow_cashu::note_digest(&rig.keyset(1), 16, &y).0)));
        let [real, false_kind] =
            if is_note { [note, Backing::Coin(y)] } else { [rig.coin("a", 16).backing, Backing::Note(Hex([0; 64]))] };
        let request = melt(&rig, 8, &["b", "c", "d"]);
        let first = rig.run(backed_by(real, request.clone()));
        assert_eq!(change(first.clone()).iter().map(|it| it.amount).sum::<u64>(), if is_note { 8 } else { 7 });
        if is_old {
            age_change_record(&mut rig);
        }
        assert_eq!(rig.run(backed_by(false_kind, request.clone())), first);
        assert_eq!(rig.run(backed_by(real, request)), first);
    }
}

/// The leader would take a repeated key for a faulty signer's, and raise the alarm for stolen keys (scribe-2).
#[test]
fn a_melt_of_one_secret_under_two_keysets_repeats_no_key() {
    let mut rig = Rig::new();
    let Operation::Treasury(mut call) = melt(&rig, 27, &["b", "c"]) else { unreachable!() };
    let Call::Melt(MeltRequest { inputs, .. }) = &mut *call else { unreachable!() };
    inputs.push(rig.coin_of(2, "a", 16));
    let first = change(rig.run(Operation::Treasury(call.clone())));
    let writes = rig.claim.take().unwrap().writes;
    let places = std::collections::BTreeSet::from_iter(writes.iter().map(|it| (it.key, it.epoch_table())));
    assert_eq!((places.len(), first.len()), (writes.len(), 2));
    assert_eq!(change(rig.run(Operation::Treasury(call))), first);
}
