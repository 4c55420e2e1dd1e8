use super::*;
use tallow_cashu::lock::{self, Condition};
use tallow_cashu::{RestoreRequest, StatusRequest};

fn status(secret: &str, receipts: bool) -> Operation {
    Operation::Status(StatusRequest { ys: vec![Hex(wallet::hash_to_curve(secret.as_bytes()))], keyset: None, receipts })
}

#[test]
fn unspent_needs_a_read_at_a_confirmed_position() {
    let mut rig = Rig::new();
    rig.run(Operation::Swap(rig.swap("a", "b")));
    let (mut task, read) = rig.start(status("a", false));
    assert!(matches!(rig.give(&mut task, rig.read(&read, &[0])), Need::Refresh));
    let again = rig.give(&mut task, Progress::Refreshed(50));
    let still = rig.give(&mut task, rig.read(&again, &[0]));
    assert!(matches!(still, Need::Read(_, 50)));
    assert!(matches!(rig.finish(&mut task, still), Outcome::Status(states) if states[0].is_some()));
    assert_eq!(rig.run(status("other", false)), Outcome::Status(vec![None]));
}

#[test]
fn unspent_needs_a_leader_even_in_an_archived_epoch() {
    let rig = Rig::new();
    let (mut task, _) = rig.start(status("a", false));
    let reading = Reading { answers: vec![Answer::Archived].into(), absent_at: NOW, found_by: 0 };
    assert!(matches!(rig.give(&mut task, Progress::Read(reading)), Need::Refresh));
    let reply = rig.give(&mut task, Progress::Refreshed(NOW));
    assert!(matches!(reply, Need::Reply(Outcome::Status(states)) if states == [None]));
}

#[test]
fn spent_needs_no_leader_and_its_receipt_verifies() {
    let mut rig = Rig::new();
    rig.run(Operation::Swap(rig.swap("a", "b")));
    let (mut task, read) = rig.start(status("a", true));
    let Need::Reply(Outcome::Status(mut states)) = rig.give(&mut task, rig.read(&read, &[])) else { panic!() };
    let receipt = states.remove(0).unwrap().receipt.unwrap();
    let spent_by = rig.records[0].spend.unwrap().spent_by(&receipt.y);
    assert_eq!((receipt.id, receipt.amount, receipt.spent_by), (rig.keyset(1), 8, spent_by));
    assert!(schnorr::verify(&rig.view.charter.receipt_key.0, &receipt.digest().0, &receipt.signature.0));
}

#[test]
fn a_spent_coin_names_its_keyset_if_the_signer_knows_it() {
    let mut rig = Rig::new();
    rig.run(Operation::Swap(rig.swap("a", "b")));
    for (epoch, keyset) in [(1, Some(rig.keyset(1))), (9, None)] {
        rig.records[0].epoch = epoch;
        let (mut task, read) = rig.start(status("a", false));
        let Need::Reply(Outcome::Status(mut states)) = rig.give(&mut task, rig.read(&read, &[])) else { panic!() };
        assert_eq!(states.remove(0).unwrap().keyset, keyset);
    }
}

#[test]
fn a_sig_all_witness_is_stored_once_and_given_for_every_coin() {
    let mut rig = Rig::new();
    let condition = Condition { sig_all: true, ..Condition::to_key(Hex(rig.treasury.public())) };
    let secrets = [1, 2, 3, 4].map(|nonce| condition.to_secret(&[nonce; 32]).unwrap());
    let mut inputs: Vec<_> = secrets.iter().map(|secret| rig.coin(secret, 2)).collect();
    let outputs = vec![rig.output("b", 8)];
    lock::sign(&mut inputs, &outputs, None, &[&rig.treasury], None).unwrap();
    let witness = inputs[0].witness.clone();
    rig.run(Operation::Swap(SwapRequest { inputs, outputs, sale: None }));
    let stored = |record: &Record| record.witness.as_ref().map_or(0, |bytes| bytes.len());
    assert_eq!(rig.records.iter().map(stored).collect::<Vec<_>>(), [67, 21, 21, 21, 4]);

    // Version 1 stored the whole text with every coin.
    rig.records[3].witness = witness.as_ref().map(|text| text.as_bytes().into());
    for secret in &secrets {
        let Outcome::Status(mut states) = rig.run(status(secret, true)) else { panic!() };
        let spent = states.remove(0).unwrap();
        let receipt = spent.receipt.unwrap();
        assert_eq!((&spent.witness, &receipt.witness), (&witness, &witness));
        assert!(schnorr::verify(&rig.view.charter.receipt_key.0, &receipt.digest().0, &receipt.signature.0));
    }

    // The store that has the witness lags, which calls for another read and not for the leader.
    let (mut task, read) = rig.start(status(&secrets[1], false));
    let holder = rig.give(&mut task, rig.read(&read, &[]));
    let again = rig.give(&mut task, rig.read(&holder, &[0]));
    assert!(matches!(again, Need::Read(_, NOW)));
    let Outcome::Status(mut states) = rig.finish(&mut task, again) else { panic!() };
    assert_eq!(states.remove(0).unwrap().witness, witness);
}

#[test]
fn restore_returns_all_of_a_spend_at_its_true_amounts() {
    let mut rig = Rig::new();
    let paid = vec![rig.output("b", 4), rig.output("c", 4)];
    let swap = SwapRequest { outputs: paid.clone(), ..rig.swap("a", "b") };
    let Outcome::Swapped(swapped) = rig.run(Operation::Swap(swap)) else { panic!() };
    let outputs = vec![rig.output("b", 64), rig.output("unpaid", 1), rig.output("c", 0)];
    let (mut task, read) = rig.start(Operation::Restore(RestoreRequest { outputs }));
    assert!(matches!(rig.give(&mut task, rig.read(&read, &[2])), Need::Refresh));
    // The spend committed after the position that the leader confirmed, but half of it has been seen.
    let again = rig.give(&mut task, Progress::Refreshed(1));
    assert!(matches!(&again, Need::Read(lookups, NOW) if lookups.len() == 2));
    let Outcome::Restored(restored) = rig.finish(&mut task, again) else { panic!() };
    assert_eq!((restored.outputs, restored.signatures), (paid, swapped.signatures));
}
