//! A switch of program restarts every sequencer, so it must come when a restart needs no operator.

use crate::rig::*;
use tallow_protocol::message::sequencer_admin::{Action, Order};
use tallow_protocol::{Command, Release, Switch};

/// sim-1625
#[test]
fn a_switch_in_the_tail_waits_until_the_recovery_would_survive_it() {
    let mut rig = Rig::new(1);
    rig.commit(0..1);
    rig.settle();
    let [old, other, lost] = rig.roles();
    let command = Command::Switch(Switch { number: 1, to: rig.genesis.charter.bank, release: Release::default() });
    let version = rig.status(old).ledger.view.version;
    rig.isolate(old);
    rig.post(CLIENT, old, Order { id: 0, action: Action::Propose { version, command } });
    rig.run(ms(50));
    [old, other, lost].into_iter().for_each(|id| rig.cut_power(id));
    rig.cuts.clear();
    [old, other].into_iter().for_each(|id| rig.start(id));
    rig.run(ms(100));

    rig.recover_from(old, [old, other]);
    let mut waiting = vec![old, other];
    while !waiting.is_empty() {
        let due = rig.until(ms(10_000), |rig| waiting.iter().position(|&id| rig.node(id).is_switching()));
        let id = waiting.remove(due.expect("an early switch has undone the recovery, or none comes"));
        rig.kill(id);
        rig.start(id);
    }
    assert!(rig.until(ms(20_000), |rig| rig.find_leader()).is_some(), "the switch has undone the recovery");
    rig.commit(1..2);
}
