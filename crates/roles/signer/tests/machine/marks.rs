//! A mark that the treasury shows is evidence, whoever shows it and whatever the signer knows.

use crate::rig::Rig;
use tallow_cashu::Hex;
use tallow_cashu::treasury::SignedMark;
use tallow_curve::schnorr::SecretKey;
use tallow_protocol::message::operation::Outcome;
use tallow_protocol::{Command, Mark, Message, Service};

/// Takes a mark from a later part of the log, which is then lost in a restore.
fn lose_history(rig: &mut Rig) -> (Mark, SignedMark) {
    let mut lost = rig.log.clone();
    lost.head.position += 100;
    rig.log.elect(rig.log.head.position + 1);
    rig.run(300);
    (lost.head, Rig::mark_of(&lost))
}

/// Whether it has asked for read indexes that were left unanswered, and the last of them carries this mark.
fn read_index_carries(rig: &Rig, mark: Mark) -> bool {
    let last = rig.sent.iter().rfind(|message| matches!(message, Message::ReadIndex(_)));
    matches!(last, Some(Message::ReadIndex(read_index)) if read_index.marks.contains(&mark))
}

/// treasury-1
#[test]
fn a_signer_that_starts_in_a_stopped_bank_keeps_the_mark_whatever_key_or_generation_its_first_view_has() {
    for was_recovered in [false, true] {
        let mut rig = Rig::new();
        match was_recovered {
            true => rig.log.recover(0, 100),
            false => rig.treasury = SecretKey::new(&[5; 32]).unwrap(),
        }
        let (lost, mark) = lose_history(&mut rig);
        rig.reach_leader(false);
        rig.restart();
        rig.show(Some(mark));
        assert!(rig.marks().contains(&lost));
        rig.run(200);
        rig.restart();
        assert!(rig.marks().contains(&lost));
    }
}

/// treasury-2
#[test]
fn a_caller_without_the_present_key_has_its_mark_heard_and_gets_no_new_one() {
    let mut rig = Rig::new();
    let (lost, mark) = lose_history(&mut rig);
    (rig.treasury, rig.answers_read_indexes) = (SecretKey::new(&[5; 32]).unwrap(), false);
    let request = rig.show(Some(mark));
    assert!(read_index_carries(&rig, lost));
    rig.answers_read_indexes = true;
    rig.run(300);
    assert!(matches!(rig.outcome(request), Some(Outcome::Unauthorized(_))));
}

/// treasury-4
#[test]
fn a_mark_of_the_restored_history_does_not_displace_one_of_the_lost() {
    let mut rig = Rig::new();
    let (lost, mark) = lose_history(&mut rig);
    rig.answers_read_indexes = false;
    for mark in [Rig::mark_of(&rig.log), mark, Rig::mark_of(&rig.log)] {
        rig.show(Some(mark));
    }
    rig.run(300);
    assert!(read_index_carries(&rig, lost));
}

/// fork-5
#[test]
fn a_new_view_does_not_displace_a_mark() {
    let mut rig = Rig::new();
    let (lost, mark) = lose_history(&mut rig);
    rig.answers_read_indexes = false;
    rig.show(Some(mark));
    rig.log.view.apply(90, &Command::Freeze { epoch: 1, frozen: true });
    rig.run(600);
    assert!(read_index_carries(&rig, lost));
}

#[test]
fn marks_that_the_leader_holds_are_not_kept_for_ever() {
    let mut rig = Rig::new();
    for _ in 0..40 {
        let mark = Rig::mark_of(&rig.log);
        rig.log.head.position += 1;
        let request = rig.show(Some(mark));
        assert!(matches!(rig.outcome(request), Some(Outcome::Treasury(_))));
    }
    assert_eq!(rig.marks(), [rig.log.head]);
}

#[test]
fn a_mark_of_a_history_that_no_recovery_met_is_refused_by_name() {
    let mut rig = Rig::new();
    let mut rival = rig.log.clone();
    rival.recover(1, 100);
    rig.log.recover(2, 100);
    rig.run(300);
    let request = rig.show(Some(Rig::mark_of(&rival)));
    let outcome = rig.outcome(request);
    assert!(matches!(&outcome, Some(Outcome::Refused(it)) if it.detail.contains("rival history")), "{outcome:?}");
}

/// The core system would next show it to the real bank, which would stop (steward-8).
#[test]
fn a_drill_gives_the_treasury_no_mark() {
    let mut rig = Rig::new();
    let old = Rig::mark_of(&rig.log);
    rig.log.view.paused.insert(Service::Drill);
    rig.log.recover(1, 100);
    rig.run(300);
    for seen in [None, Some(old)] {
        let request = rig.show(seen);
        let outcome = rig.outcome(request);
        assert!(matches!(&outcome, Some(Outcome::Refused(it)) if it.detail.contains("drill")), "{outcome:?}");
    }
}

#[test]
fn a_mark_that_the_bank_did_not_sign_is_no_evidence() {
    let mut rig = Rig::new();
    let (lost, mark) = lose_history(&mut rig);
    let request = rig.show(Some(SignedMark { signature: Hex([1; 64]), ..mark }));
    assert!(matches!(rig.outcome(request), Some(Outcome::Refused(_))) && !rig.marks().contains(&lost));
}

/// signer-4
#[test]
fn marks_whose_callers_gave_up_in_an_outage_leave_room_after_it() {
    let mut rig = Rig::new();
    rig.answers_read_indexes = false;
    for _ in 0..16 {
        rig.log.head.position += 1;
        rig.show(Some(Rig::mark_of(&rig.log)));
    }
    rig.hang_up(crate::rig::GATEWAY);
    rig.run(2000);
    rig.answers_read_indexes = true;
    rig.log.head.position += 1;
    let [_, again] = [(); 2].map(|()| rig.show(Some(Rig::mark_of(&rig.log))));
    assert!(matches!(rig.outcome(again), Some(Outcome::Treasury(_))));
}
