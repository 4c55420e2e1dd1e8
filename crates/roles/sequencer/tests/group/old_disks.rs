//! Old disks that meet only nodes which missed what followed.

use crate::rig::*;
use tallow_disk::SimDisk;
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::message::view::ViewQuery;
use tallow_protocol::{Incarnation, Incarnations, Message, NodeId};

/// Whether a leader appears within 20 s that commits this deposit, as read at the end of its log.
fn commits(rig: &mut Rig, n: u64) -> bool {
    let Some(leader) = rig.until(ms(20_000), |rig| rig.find_leader()) else { return false };
    let tag = rig.send_claim(leader, rig.status(leader).committed, deposit(1, n));
    rig.verdict(tag, ms(5000)) == Some(Verdict::Committed)
}

fn reboot_on(rig: &mut Rig, id: u32, disk: SimDisk) {
    rig.cut_power(id);
    rig.node(id).disk = disk;
    rig.start(id);
}

/// The stores and signers go back too, once nothing is on its way to them.
fn restore_observers(rig: &mut Rig) {
    rig.run(ms(100));
    rig.observers.values_mut().for_each(|seen| *seen = Default::default());
    rig.run(ms(100));
}

/// Two zones go back to their backups while the third, which holds a later spend, is paused. Says whether they serve.
fn two_old_disks_serve(is_third_demoted_in_backups: bool) -> bool {
    let mut rig = Rig::new(1);
    let [one, two, third] = rig.roles();
    rig.commit(0..1);
    rig.kill(third);
    rig.run(ms(if is_third_demoted_in_backups { 75_000 } else { 5000 }));
    let backups = [one, two].map(|id| (id, rig.node(id).disk.copy()));
    rig.start(third);
    rig.commit(1..2);
    rig.settle();

    rig.node(third).is_paused = true;
    rig.observers.retain(|id, _| ![3 + third, 9 + third].contains(id));
    [one, two].into_iter().for_each(|id| rig.cut_power(id));
    restore_observers(&mut rig);
    backups.into_iter().for_each(|(id, disk)| reboot_on(&mut rig, id, disk));
    commits(&mut rig, 1)
}

/// operator-10: two old disks that listed only each other as voters served.
#[test]
fn two_old_disks_wait_for_the_third_even_if_it_had_no_vote_in_their_time() {
    assert!(!two_old_disks_serve(false));
    assert!(!two_old_disks_serve(true), "two old disks committed a spend again");
}

/// operator-11: the recovered bank went on, and the spend was gone with no alarm.
#[test]
fn what_a_zone_that_missed_a_recovery_commits_with_an_old_disk_is_not_dropped() {
    let mut rig = Rig::new(2);
    let [missing, restored, demoted] = rig.roles();
    rig.commit(0..1);
    rig.kill(demoted);
    rig.run(ms(75_000));
    let backup = rig.node(restored).disk.copy();
    rig.kill(missing);
    rig.start(demoted);
    rig.run(ms(3000));
    rig.recover_from(restored, [restored, demoted]);
    rig.commit(1..2);
    rig.settle();

    // No store or signer that is in reach knows of the recovery.
    rig.node(demoted).is_paused = true;
    rig.observers.retain(|id, _| ![3 + demoted, 9 + demoted].contains(id));
    rig.cut_power(restored);
    restore_observers(&mut rig);
    let own = rig.node(restored).disk.copy();
    reboot_on(&mut rig, restored, backup);
    rig.start(missing);
    assert!(commits(&mut rig, 2), "to those two, this is a lost zone and a reboot");

    reboot_on(&mut rig, restored, own);
    rig.node(demoted).is_paused = false;
    rig.run(ms(15_000));
    assert!(!commits(&mut rig, 2), "a committed spend was dropped with no command");
    let says = |id, what| rig.status(id).alarms.concat().contains(what);
    assert!(says(restored, "history lost") && says(demoted, "history lost") && says(missing, "keeps spends"));
}

/// The life of a sequencer that its answer to a signer names.
fn answering_life(rig: &mut Rig, id: u32) -> Incarnation {
    let observer = rig.observers.remove(&CLIENT);
    rig.post(CLIENT, id, ViewQuery::default());
    let life = rig.receive(ms(100), |message| match message {
        Message::ViewReply(reply) => Some(reply.incarnations.of(NodeId(id))),
        _ => None,
    });
    rig.observers.extend(observer.map(|seen| (CLIENT, seen)));
    life.expect("an answer")
}

/// Whether a signer that has met a restored sequencer believes a late answer from before the restore.
fn late_answer_is_believed(reboots_since_backup: u32) -> bool {
    let mut rig = Rig::new(3);
    rig.commit(0..1);
    let backups = VOTERS.map(|id| (id, rig.node(id).disk.copy()));
    for _ in 0..reboots_since_backup {
        rig.cut_power(3);
        rig.start(3);
        rig.settle();
    }
    let late = answering_life(&mut rig, 3);

    VOTERS.into_iter().for_each(|id| rig.cut_power(id));
    restore_observers(&mut rig);
    backups.into_iter().for_each(|(id, disk)| reboot_on(&mut rig, id, disk));
    rig.confirm_disks();
    rig.settle();
    let mut signer = Incarnations::default();
    assert!(signer.admit(NodeId(3), answering_life(&mut rig, 3)));
    signer.admit(NodeId(3), late)
}

/// fork-known-8. The answer that is believed is true: it names a commit that the restore lost, and so stops the bank.
#[test]
fn a_late_answer_from_before_a_restore_counts_only_if_its_life_outranks_the_restored_one() {
    assert_eq!([0, 2].map(late_answer_is_believed), [false, true]);
}

/// sim-9101988: each log was in reach, so no commit counted as lost, and nobody said why there was no leader.
#[test]
fn a_fork_is_named_though_a_log_in_reach_holds_each_side() {
    let image = |rig: &mut Rig, id| {
        rig.kill(id);
        (rig.node(id).disk.copy(), rig.node(id).memory.copy())
    };
    let resume = |rig: &mut Rig, id, image| {
        (rig.node(id).disk, rig.node(id).memory) = image;
        rig.start(id);
    };
    let mut rig = Rig::new(4);
    rig.commit(0..1);
    rig.settle();
    let shared = VOTERS.map(|id| (id, image(&mut rig, id)));
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig.commit(1..2);
    rig.settle();
    let [first, ..] = VOTERS.map(|id| image(&mut rig, id));
    restore_observers(&mut rig);
    shared.into_iter().for_each(|(id, image)| resume(&mut rig, id, image));
    rig.commit(2..20);
    rig.settle();
    VOTERS.into_iter().for_each(|id| rig.kill(id));
    resume(&mut rig, 1, first);
    [2, 3].into_iter().for_each(|id| rig.start(id));

    assert!(!commits(&mut rig, 1), "a bank whose logs have forked went on");
    let stoppages = VOTERS.map(|id| rig.status(id).stoppage);
    assert!(stoppages.iter().flatten().any(|it| it.contains("forked")), "no fork is named: {stoppages:?}");
}
