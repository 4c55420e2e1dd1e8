//! Replacing a voter while the bank runs.

use crate::rig::*;
use std::collections::BTreeSet;
use tallow_protocol::message::recover::{Holdings, Inspect, Inspected};
use tallow_protocol::message::sequencer_admin::{Action, Outcome, Standing};
use tallow_protocol::message::view::ViewQuery;
use tallow_protocol::{Command, Member, Message, NodeId};

pub const NEW: u32 = 20;

/// Lists a new sequencer in the zone of `beside`, and starts it on an empty disk.
pub fn enlist(rig: &mut Rig, new: u32, beside: u32) {
    let leader = rig.leader();
    let view = rig.status(leader).ledger.view;
    let member = Member { id: NodeId(new), ..view.member(NodeId(beside)).unwrap().clone() };
    assert!(matches!(rig.propose(Command::Members([view.members, vec![member]].concat())), Outcome::Committed(_)));
    rig.add(new);
    rig.start(new);
}

pub fn replacement(old: u32, new: u32) -> Action {
    Action::ReplaceVoter { old: NodeId(old), new: NodeId(new) }
}

pub fn replace(rig: &mut Rig, old: u32, new: u32) {
    let is_done = (0..500).any(|_| {
        let leader = rig.leader();
        rig.order(leader, replacement(old, new)) == Outcome::Done
    });
    assert!(is_done);
}

#[test]
fn a_dead_voter_is_replaced_after_the_log_was_trimmed() {
    let mut rig = Rig::new(1);
    let [leader, dead, _] = rig.roles();
    rig.cut_power(dead);
    rig.commit(0..100);
    (10..13).for_each(|store| rig.report_progress(store, 100));
    rig.run(ms(300));
    enlist(&mut rig, NEW, dead);
    replace(&mut rig, dead, NEW);
    assert!(rig.status(NEW).trimmed > 0);
    rig.kill(leader);
    rig.commit(100..101);
    rig.settle();
    assert_eq!(rig.status(NEW).ledger.totals[&1].issued, 808);
}

#[test]
fn all_three_are_replaced_leader_first() {
    let mut rig = Rig::new(2);
    for (old, new) in rig.roles().into_iter().zip(NEW..) {
        rig.commit(u64::from(new - NEW)..u64::from(new - NEW) + 1);
        enlist(&mut rig, new, old);
        replace(&mut rig, old, new);
        rig.cut_power(old);
    }
    (NEW..NEW + 3).for_each(|id| rig.cut_power(id));
    (NEW..NEW + 3).for_each(|id| rig.start(id));
    rig.confirm_disks();
    rig.settle();
    // Its genesis view lists none of its peers.
    rig.kill(NEW);
    rig.add(NEW);
    rig.start(NEW);
    rig.settle();
    assert_eq!(rig.keys(NEW), keys_of(0..3));
}

#[test]
fn a_voter_is_replaced_only_within_its_zone() {
    let mut rig = Rig::new(3);
    let [leader, one, two] = rig.roles();
    enlist(&mut rig, NEW, one);
    assert!(matches!(rig.order(leader, replacement(two, NEW)), Outcome::Refused(reason) if reason.contains("zone")));
}

#[test]
fn a_disk_from_before_a_replacement_waits_for_the_new_voter() {
    let mut rig = Rig::new(4);
    let [leader, old, other] = rig.roles();
    let backup = rig.node(leader).disk.copy();
    enlist(&mut rig, NEW, old);
    replace(&mut rig, old, NEW);
    rig.run(ms(100));
    rig.isolate(other);
    rig.commit(0..1);
    rig.cut_power(NEW);
    rig.cut_power(leader);
    rig.node(leader).disk = backup;
    rig.cuts.clear();
    rig.start(leader);
    assert_eq!(rig.until(ms(5000), |rig| rig.find_leader()), None);
    assert_eq!(rig.status(leader).standing, Standing::Rejoining(vec![NodeId(NEW)]));
    rig.cut_power(old);
    rig.start(NEW);
    rig.settle();
    assert_eq!(rig.keys(leader), keys_of(0..1));
}

#[test]
fn a_newcomer_that_alone_holds_its_promotion_does_not_block_an_election() {
    let mut rig = Rig::new(12);
    let [leader, old, other] = rig.roles();
    enlist(&mut rig, NEW, old);
    rig.order(leader, replacement(old, NEW));
    rig.run(ms(300));
    let before = rig.node(leader).disk.copy();
    rig.cuts.extend([(leader, old), (leader, other)]);
    rig.order(leader, replacement(old, NEW));
    rig.run(ms(50));
    assert!(rig.status(NEW).last > rig.status(other).last);

    // The leader's own write of the entry is lost with the power.
    [leader, old, other].into_iter().for_each(|id| rig.cut_power(id));
    rig.node(leader).disk = before;
    rig.cuts.clear();
    [old, other].into_iter().for_each(|id| rig.start(id));
    rig.run(ms(300));
    rig.start(leader);
    rig.commit(0..1);
}

#[test]
fn a_new_sequencer_calls_on_the_stores_and_signers_that_do_not_poll_it() {
    let mut rig = Rig::new(1);
    let [_, old, _] = rig.roles();
    enlist(&mut rig, NEW, old);
    replace(&mut rig, old, NEW);
    rig.run(ms(4100));
    let callers = rig.inbox.iter().filter(|(_, message)| matches!(message, Message::Introduction(_)));
    assert_eq!(callers.map(|(from, _)| *from).collect::<BTreeSet<_>>(), [NEW].into());
}

#[test]
fn a_leader_is_replaced_by_a_node_that_will_not_talk_to_it() {
    let mut rig = Rig::new(1);
    let leader = rig.leader();
    enlist(&mut rig, NEW, leader);
    rig.run(ms(500));
    rig.cuts.extend([(leader, NEW), (NEW, leader)]);
    replace(&mut rig, leader, NEW);
    rig.commit(0..1);
    assert_eq!(rig.status(NEW).standing, Standing::Follower);
}

/// leads-7
#[test]
fn a_member_that_gets_no_log_does_not_call_the_newest_commits_lost() {
    let mut rig = Rig::new(4);
    let [leader, old, _] = rig.roles();
    enlist(&mut rig, NEW, old);
    for deposit in 0..100 {
        rig.run(ms(30));
        rig.commit(deposit..deposit + 1);
        let seen = rig.status(leader).mark.unwrap().into();
        rig.post(CLIENT, NEW, ViewQuery { seen, ..ViewQuery::default() });
        rig.run(ms(2));
        let stoppage = rig.status(NEW).stoppage;
        assert!(stoppage.as_ref().is_none_or(|it| !it.starts_with("history lost")), "{stoppage:?}");
    }
}

/// A log keeps its entries for a recovery up to the last claim or remedy. A new address must not count as one (gusset-1).
#[test]
fn a_removal_is_a_remedy_and_no_other_change_of_members_is() {
    let mut rig = Rig::new(15);
    let (leader, mut members) = (rig.leader(), rig.genesis.members.clone());
    let mut is_kept = |members: &[Member]| {
        let Outcome::Committed(position) = rig.propose(Command::Members(members.into())) else { panic!("it failed") };
        rig.post(CLIENT, leader, Inspect { id: 77, fence: None, marks: Vec::new(), wants_tail: false });
        rig.receive(ms(100), |message| match message {
            Message::Inspected(Inspected { holdings: Holdings::Log(log), .. }) => {
                Some(log.written.position >= position)
            }
            _ => None,
        })
    };
    members[0].address = "elsewhere:1".into();
    assert_eq!(is_kept(&members), Some(false));
    members.retain(|member| member.id != NodeId(7));
    assert_eq!(is_kept(&members), Some(true), "a zone that remembers a removal rejoins unread");
}
