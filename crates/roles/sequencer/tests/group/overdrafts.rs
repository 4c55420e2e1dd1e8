//! How long the alarm for a refused overdraft lasts.

use crate::rig::*;
use tallow_disk::SimDisk;
use tallow_protocol::fixture::{claim, write};
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::{Command, Kind, Objection};

fn overdraw(rig: &mut Rig) {
    let leader = rig.leader();
    let forged = claim([write(Kind::Coin, 1, 1 << 30, 1 << 20), write(Kind::Output, 1, 1 << 31, 1 << 20)]);
    assert_eq!(rig.claim(leader, rig.status(leader).committed, forged), Verdict::Alarm(Objection::Overdraft(1)));
}

/// Whether the leader has the alarm. `recover --accept-loss` asks no other.
fn is_raised(rig: &mut Rig) -> bool {
    let leader = rig.leader();
    let status = rig.status(leader);
    assert_eq!(status.has_refused_overdraft, status.alarms.iter().any(|it| it.contains("more of epoch 1 than")));
    status.has_refused_overdraft
}

/// alarm-1
#[test]
fn the_alarm_for_an_overdraft_outlives_every_process_and_disk_that_saw_it() {
    let mut rig = Rig::new(1);
    rig.commit(0..1);
    overdraw(&mut rig);
    for (round, id) in rig.roles().repeat(3).into_iter().enumerate() {
        rig.kill(id);
        if round >= 6 {
            (rig.node(id).disk, rig.node(id).memory) = (SimDisk::new(0), SimDisk::new(0));
        }
        rig.start(id);
        rig.run(ms(3000));
        assert!(is_raised(&mut rig), "restart {round} cleared the alarm");
    }
}

#[test]
fn the_alarm_for_an_overdraft_ends_with_its_cause_and_each_further_refusal_adds_no_entry() {
    let mut rig = Rig::new(2);
    rig.commit(0..1);
    overdraw(&mut rig);
    let leader = rig.leader();
    let before = rig.status(leader).last;
    (0..100).for_each(|_| overdraw(&mut rig));
    assert!(rig.status(leader).last < before + 10);
    for frozen in [true, false] {
        rig.propose(Command::Freeze { epoch: 1, frozen });
        assert_eq!(is_raised(&mut rig), !frozen);
    }
    rig.propose(Command::AcceptLoss { sum: 1, hold: tallow_cashu::Hex([1; 8]) });
    assert!(!is_raised(&mut rig));
    overdraw(&mut rig);
    // A second copy of the order allows no more.
    rig.propose(Command::AcceptLoss { sum: 1, hold: tallow_cashu::Hex([1; 8]) });
    assert!(is_raised(&mut rig));
}
