//! Logs that cannot be trimmed, on disks that are too small for them (brink-1).

use crate::rig::{Rig, VOTERS, deposit, keys_of, ms};
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::message::sequencer_admin::Outcome;
use tallow_protocol::{Command, Stoppage};

const SMALL: Option<u64> = Some(640 << 10);

/// Commits deposits until one is turned away, and returns how many there were.
fn fill(rig: &mut Rig) -> u64 {
    let is_turned_away = |n: &u64| {
        rig.run(ms(50));
        let leader = rig.leader();
        let tag = rig.send_claim(leader, rig.status(leader).committed, deposit(1, *n));
        rig.verdict(tag, ms(1000)) != Some(Verdict::Committed)
    };
    (0..1000).find(is_turned_away).expect("the disks fill")
}

fn restart(rig: &mut Rig, id: u32) {
    rig.kill(id);
    rig.start(id);
    rig.run(ms(1500));
}

#[test]
fn payments_wait_while_the_disks_are_full_and_resume_once_two_zones_have_saved_the_log() {
    for is_leaders_small in [true, false] {
        let mut rig = Rig::new(1);
        let roles = rig.roles();
        roles[usize::from(!is_leaders_small)..].iter().for_each(|&id| rig.node(id).disk.set_capacity(SMALL));
        rig.run(ms(6000));
        let term = rig.status(roles[0]).term;
        let count = fill(&mut rig);
        rig.run(ms(120_000));
        assert!(VOTERS.iter().all(|&id| rig.is_up(id)), "a sequencer has filled its disk");
        assert!(rig.status(roles[0]).term <= term + 2, "the lead goes round and round");
        assert_eq!(rig.view_reply().stall, Some(Stoppage::FullDisks));
        assert!(matches!(rig.propose(Command::Audit), Outcome::Committed(_)), "an operator is still heard");
        VOTERS.into_iter().for_each(|id| restart(&mut rig, id));
        let leader = rig.leader();
        assert_eq!(rig.keys(leader), keys_of(0..count));

        let saved = rig.status(leader).committed;
        [10, 11].into_iter().for_each(|store| rig.report_progress(store, saved));
        rig.run(ms(1000));
        assert_eq!(rig.view_reply().stall, None);
        rig.commit(count..count + 10);
    }
}

#[test]
fn one_small_disk_stops_no_payment_even_if_it_is_the_leaders() {
    let mut rig = Rig::new(2);
    let small = rig.leader();
    rig.node(small).disk.set_capacity(SMALL);
    rig.run(ms(6000));
    for n in 0..300 {
        rig.run(ms(50));
        rig.commit(n..n + 1);
    }
    assert!(rig.is_up(small) && rig.leader() != small);
    assert!(rig.status(small).alarms.join("").contains("nearly full"));
    rig.node(small).disk.set_capacity(None);
    rig.run(ms(1000));
    rig.settle();
    assert_eq!(rig.keys(small), keys_of(0..300));
}

#[test]
fn a_sequencer_starts_again_and_again_on_a_disk_that_other_files_have_filled() {
    let mut rig = Rig::new(3);
    rig.commit(0..3);
    let [_, full, _] = rig.roles();
    let used = rig.node(full).disk.used();
    rig.node(full).disk.set_capacity(Some(used));
    (0..4).for_each(|_| restart(&mut rig, full));
    assert!(rig.is_up(full));
    assert_eq!(rig.keys(full), keys_of(0..3));
}
