//! A bank that no sequencer vouches for waits for an operator, and no other does.

use crate::rig::*;
use std::time::Duration;
use tallow_protocol::fixture::START;
use tallow_protocol::message::claim::{ReadIndex, Verdict};
use tallow_protocol::message::sequencer_admin::{Action, Outcome, Standing};
use tallow_protocol::{Command, Message, format_time};

fn used(seed: u64) -> Rig {
    let mut rig = Rig::new(seed);
    rig.commit(0..1);
    rig.run(ms(2000));
    rig
}

/// Starts the sequencers that are down after this long, and says whether the bank is then held.
///
/// It checks that a bank that is held says so and serves nothing, and that any other commits.
#[track_caller]
fn is_held_after(rig: &mut Rig, seconds: u64) -> bool {
    rig.now += Duration::from_secs(seconds);
    VOTERS.into_iter().filter(|&id| !rig.is_up(id)).collect::<Vec<_>>().into_iter().for_each(|id| rig.start(id));
    rig.run(ms(6000));
    let n = rig.next_id();
    if rig.held().is_empty() {
        rig.commit(n..n + 1);
        return false;
    }
    for id in VOTERS {
        let status = rig.status(id);
        assert!(status.held.is_some() && status.alarms.concat().contains("may be backups"));
        assert_eq!(rig.claim(id, status.committed, deposit(1, n)), Verdict::NotLeader);
        let audit = Action::Propose { version: status.ledger.view.version, command: Command::Audit };
        for action in [audit, Action::ConfirmTime(START + rig.now.as_secs())] {
            assert_eq!(rig.order(id, action), Outcome::NotLeader);
        }
        rig.post(CLIENT, id, ReadIndex { id: 1, ..ReadIndex::default() });
        assert_eq!(rig.receive(ms(500), |message| matches!(message, Message::ReadIndexReply(_)).then_some(())), None);
        assert_eq!(rig.status(id).last, status.last, "a log grew during the hold");
    }
    true
}

fn end_all(rig: &mut Rig, end: fn(&mut Rig, u32)) {
    VOTERS.into_iter().for_each(|id| end(rig, id));
}

/// operator-9: a restore looks just like this, and was taken on trust if it was short, or the clocks or boot ids said so.
#[test]
fn any_loss_of_every_marker_holds_the_bank() {
    for (seconds, skew, is_container) in [(0, 0, false), (86_400, -86_400, false), (86_400, 0, true)] {
        let mut rig = Rig::created(1);
        VOTERS.into_iter().for_each(|id| rig.node(id).is_container = is_container);
        assert!(!is_held_after(&mut rig, 86_400), "a new bank may start days after it was made");
        end_all(&mut rig, Rig::cut_power);
        VOTERS.into_iter().for_each(|id| rig.node(id).skew = skew);
        assert!(is_held_after(&mut rig, seconds));
    }
}

#[test]
fn a_hold_outlasts_restarts_and_reboots_until_an_operator_answers() {
    let mut rig = used(2);
    for end in [Rig::cut_power, Rig::kill, Rig::cut_power] {
        end_all(&mut rig, end);
        assert!(is_held_after(&mut rig, 1));
        end(&mut rig, 1);
        assert!(is_held_after(&mut rig, 1));
    }
    rig.confirm_disks();
    assert!(!is_held_after(&mut rig, 0));
    end_all(&mut rig, Rig::kill);
    assert!(!is_held_after(&mut rig, 30 * 86_400));
}

#[test]
fn a_word_that_comes_too_early_or_too_late_ends_no_hold() {
    let mut rig = used(3);
    end_all(&mut rig, Rig::cut_power);
    assert!(is_held_after(&mut rig, 0));
    let word = Action::ConfirmDisks(rig.status(1).held.expect("it is held"));
    end_all(&mut rig, Rig::cut_power);
    rig.start(1);
    assert_eq!(rig.order(1, word.clone()), Outcome::Done);
    assert!(is_held_after(&mut rig, 0));
    assert_eq!(rig.order(1, word), Outcome::Done);
    assert!(is_held_after(&mut rig, 0), "a word for one outage has ended the hold of the next");
}

#[test]
fn machines_that_reboot_in_turn_pass_the_trust_on() {
    let mut rig = used(4);
    for id in VOTERS {
        rig.cut_power(id);
        assert!(!is_held_after(&mut rig, 0));
    }
    rig.kill(1);
    [2, 3].into_iter().for_each(|id| rig.cut_power(id));
    assert!(!is_held_after(&mut rig, 3600));
}

#[test]
fn a_marker_whose_disk_has_gone_back_vouches_for_nothing() {
    let mut rig = used(5);
    let backups = VOTERS.map(|id| (id, rig.node(id).disk.copy()));
    rig.commit(1..2);
    rig.kill(1);
    [2, 3].into_iter().for_each(|id| rig.cut_power(id));
    rig.run(ms(100));
    rig.observers.values_mut().for_each(|seen| *seen = Default::default());
    backups.into_iter().for_each(|(id, disk)| rig.node(id).disk = disk);
    assert!(is_held_after(&mut rig, 0));
}

/// operator-10: old disks that went on without it would have forked from the one that knows.
#[test]
fn a_sequencer_that_knows_more_ends_a_hold_and_repairs_the_others() {
    let mut rig = used(6);
    let [one, two, third] = rig.roles();
    rig.kill(third);
    rig.run(ms(75_000));
    let backups = [one, two].map(|id| (id, rig.node(id).disk.copy()));
    rig.start(third);
    rig.commit(1..2);
    rig.run(ms(3000));
    rig.kill(third);
    for (id, disk) in backups {
        rig.cut_power(id);
        rig.node(id).disk = disk;
    }
    rig.run(ms(100));
    rig.observers.values_mut().for_each(|seen| *seen = Default::default());
    [one, two].into_iter().for_each(|id| rig.start(id));
    rig.run(ms(10_000));
    assert_eq!(rig.held().len(), 2);

    rig.start(third);
    rig.settle();
    VOTERS.into_iter().for_each(|id| assert_eq!(rig.keys(id), keys_of(0..2)));
}

/// log-2: it gave log time, which was still behind by the first cut.
#[test]
fn a_hold_after_two_power_cuts_gives_the_time_of_the_second() {
    // If the archive confirms the outage, log time begins to catch up after 300 s.
    for (seconds_between, is_confirmed) in [(20, false), (330, false), (20, true), (330, true)] {
        let mut rig = if is_confirmed { crate::clocks::archived(7, 0) } else { used(7) };
        end_all(&mut rig, Rig::cut_power);
        assert!(is_held_after(&mut rig, 540));
        rig.confirm_disks();
        rig.run(Duration::from_secs(seconds_between));
        rig.commit(1..2);
        let stopped_at = START + rig.now.as_secs();
        end_all(&mut rig, Rig::cut_power);
        assert!(is_held_after(&mut rig, 90));
        let alarms = rig.status(1).alarms.concat();
        let is_true = (stopped_at - 5..=stopped_at).any(|time| alarms.contains(&format_time(time).to_string()));
        assert!(is_true, "the hold gives a false time for the newest entry: {alarms}");
    }
}

/// log-6: the machine's anchor was the evidence, and was dropped while its sequencer was silent.
#[test]
fn a_machine_that_stayed_up_spares_the_hold_even_if_its_sequencer_stopped_first() {
    for seconds_earlier in [0, 40, 100] {
        let mut rig = used(8);
        let [one, two, first] = rig.roles();
        // The anchors are renewed every ten minutes.
        rig.run(ms(570_000));
        rig.kill(first);
        rig.run(Duration::from_secs(seconds_earlier));
        [one, two].into_iter().for_each(|id| rig.cut_power(id));
        // After a minute it has lost its vote, and this is just what vouch-3 looks like. Its uptime still counts.
        let has_vote = seconds_earlier < 60;
        assert_eq!(is_held_after(&mut rig, 3600), !has_vote, "stopped {seconds_earlier} s earlier");
        if !has_vote {
            rig.confirm_disks();
            assert!(!is_held_after(&mut rig, 0));
        }
        let (leader, now) = (rig.leader(), START + rig.now.as_secs());
        assert!(rig.status(leader).ledger.view.time + 2 >= now, "its uptime did not measure the outage");
    }
}

/// Two sequencers are backed up, commit, and are restored with every store and signer. Says whether the bank is held.
fn is_held_after_restore_of(rig: &mut Rig, restored: [u32; 2]) -> bool {
    let backups = restored.map(|id| (id, rig.node(id).disk.copy()));
    rig.commit(1..2);
    for (id, disk) in backups {
        rig.cut_power(id);
        rig.node(id).disk = disk;
    }
    rig.run(ms(100));
    rig.observers.values_mut().for_each(|seen| *seen = Default::default());
    rig.cuts.clear();
    VOTERS.into_iter().filter(|&id| !rig.is_up(id)).collect::<Vec<_>>().into_iter().for_each(|id| rig.start(id));
    rig.run(ms(10_000));
    rig.find_leader().is_none() && restored.iter().all(|id| rig.held().contains(id))
}

/// vouch-3: a marker vouched however old it was, though the restored logs showed that its sequencer was long gone.
#[test]
fn a_sequencer_that_was_down_since_before_the_backups_does_not_vouch_for_them() {
    for lose in [Rig::kill, Rig::isolate] {
        let mut rig = used(10);
        let [one, two, third] = rig.roles();
        lose(&mut rig, third);
        rig.run(ms(75_000));
        assert!(is_held_after_restore_of(&mut rig, [one, two]), "a bank that was restored whole is not held");
    }
}

/// vouch-3: a recovery gives a silent zone its vote back, however long it has been down.
#[test]
fn a_sequencer_that_missed_a_recovery_does_not_vouch_for_later_backups() {
    let mut rig = used(11);
    let [one, two, third] = rig.roles();
    rig.kill(third);
    rig.recover_from(one, [one, two]);
    rig.run(ms(5000));
    assert!(is_held_after_restore_of(&mut rig, [one, two]), "a bank that was restored whole is not held");
}

/// final-3: after a reboot, a sequencer died at every start if something else had filled its tmpfs.
#[test]
fn a_sequencer_with_no_room_for_a_marker_runs_and_keeps_no_trust() {
    let mut rig = used(12);
    for id in VOTERS {
        rig.cut_power(id);
        rig.node(id).memory.set_capacity(Some(0));
        assert!(!is_held_after(&mut rig, 0));
    }
    end_all(&mut rig, Rig::kill);
    assert!(is_held_after(&mut rig, 0));
}

/// Gives a stopped sequencer the marker that release 0.3.0 wrote for its disk once it had rejoined.
fn leave_old_marker(rig: &mut Rig, id: u32, version: u32) {
    let file = rig.node(id).memory.mount().open("marker").unwrap();
    let mut bytes = file.read_all().unwrap();
    bytes.truncate(bytes.len() - 4);
    bytes[..4].copy_from_slice(&version.to_le_bytes());
    *bytes.last_mut().unwrap() = 1;
    bytes.extend(if version == 1 { &[7; 8][..] } else { &[] });
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    file.write_at(&bytes, 0).unwrap();
}

#[test]
fn a_marker_of_the_last_release_vouches_unless_it_was_written_during_a_hold() {
    for was_held in [false, true] {
        let mut rig = used(9);
        if was_held {
            end_all(&mut rig, Rig::cut_power);
            assert!(is_held_after(&mut rig, 3600));
        }
        end_all(&mut rig, Rig::kill);
        VOTERS.into_iter().for_each(|id| leave_old_marker(&mut rig, id, 2));
        assert_eq!(is_held_after(&mut rig, 60), was_held);
    }
}

/// vouch-6
#[test]
fn a_marker_of_the_first_release_vouches() {
    let mut rig = used(9);
    end_all(&mut rig, Rig::kill);
    VOTERS.into_iter().for_each(|id| leave_old_marker(&mut rig, id, 1));
    assert!(!is_held_after(&mut rig, 60));
    end_all(&mut rig, Rig::kill);
    assert!(!is_held_after(&mut rig, 60), "the marker that took its place is not read");
}

/// proof-3: a copy that was written twice looked like a marker that a running release had rewritten.
#[test]
fn an_earlier_releases_marker_is_a_copy_if_its_file_is_younger_than_the_log() {
    for version in [1, 2] {
        let mut rig = used(9);
        end_all(&mut rig, Rig::kill);
        VOTERS.into_iter().for_each(|id| leave_old_marker(&mut rig, id, version));
        rig.markers_created_at = tallow_protocol::fixture::START + rig.now.as_secs() + 2;
        assert!(is_held_after(&mut rig, 60));
    }
}

/// sim-8003281: only the one that had joined could have vouched, and it took no word, since it did not count as held.
#[test]
fn a_word_ends_the_hold_though_a_sequencer_had_joined_under_a_voucher_that_is_gone() {
    let mut rig = used(30);
    let [voucher, joiner, third] = rig.roles();
    // Stores and signers that have seen nothing would not go on polling in this rig.
    Vec::from_iter(rig.observers.keys().copied()).into_iter().for_each(|id| rig.show(id, voucher));
    let backup = rig.node(voucher).disk.copy();
    rig.kill(third);
    rig.run(ms(75_000));
    rig.cut_power(joiner);
    rig.send_claim(voucher, rig.status(voucher).committed, deposit(1, 1));
    rig.run(ms(3000));
    rig.start(joiner);
    let is_catching_up = |rig: &mut Rig| matches!(rig.status(joiner).standing, Standing::CatchingUp).then_some(());
    rig.until(ms(10_000), is_catching_up).expect("it joins");

    rig.cut_power(voucher);
    rig.node(voucher).disk = backup;
    [voucher, third].into_iter().for_each(|id| rig.start(id));
    assert_eq!(rig.until(ms(10_000), |rig| rig.find_leader()), None, "nothing vouches for the bank");
    rig.confirm_disks();
    rig.commit(2..3);
}
