//! A commit that a killed log holds in its tail, and that only a store or a signer knows of.
//!
//! A recovery would drop its claims if another history had spent their coins (ebb-5).

use crate::rig::*;
use tallow_protocol::message::recover::{Fence, Holdings, InputCopy, Inspect};
use tallow_protocol::{Generation, Mark, Message};

/// Kills every sequencer just after a commit. Returns the leader, and the mark that it gave.
fn kill_after_a_commit(rig: &mut Rig) -> (u32, Mark) {
    rig.commit(0..3);
    let leader = rig.leader();
    let mark = inspect(rig, leader, None, Vec::new()).0;
    [1, 2, 3].into_iter().for_each(|id| rig.cut_power(id));
    (leader, mark)
}

/// The last entry that a log knows to be committed, and whether it has claims after that.
fn settled(holdings: Holdings) -> (Mark, bool) {
    let Holdings::Log(log) = holdings else { panic!("it is a sequencer's") };
    (log.settled, log.has_unsettled_claims)
}

fn inspect(rig: &mut Rig, node: u32, fence: Option<Fence>, marks: Vec<Mark>) -> (Mark, bool) {
    let id = rig.next_id();
    rig.post(CLIENT, node, Inspect { id, fence, marks, wants_tail: false });
    let answer = |message: &Message| match message {
        Message::Inspected(answer) if answer.id == id => Some(answer.holdings.clone()),
        _ => None,
    };
    settled(rig.receive(ms(1000), answer).unwrap())
}

#[test]
fn a_folder_counts_its_tail_as_committed_up_to_a_mark() {
    let mut rig = Rig::new(7);
    let (leader, mark) = kill_after_a_commit(&mut rig);
    let disk = rig.node(leader).disk.copy();
    let mut backup = tallow_sequencer::Backup::open(disk.mount(), rig.genesis.charter.bank).unwrap();
    let fingerprint = backup.fingerprint();
    backup.note_commits(&[Mark { hash: [7; 16], ..mark }]);
    assert!(
        settled(backup.holdings()).1,
        "the set-up: the last claim is in the tail, and no other entry's mark counts"
    );
    backup.note_commits(&[mark]);
    assert_eq!((settled(backup.holdings()), backup.fingerprint()), ((mark, false), fingerprint));
}

#[test]
fn a_fenced_sequencer_counts_its_tail_as_committed_up_to_a_mark() {
    let mut rig = Rig::new(7);
    let (leader, mark) = kill_after_a_commit(&mut rig);
    rig.start(leader);
    let fence = Some(Fence { generation: Generation { number: 1, nonce: 0 }, incarnations: Default::default() });
    assert!(inspect(&mut rig, leader, fence.clone(), Vec::new()).1, "the set-up: the last claim is in the tail");
    assert_eq!(inspect(&mut rig, leader, fence, vec![mark]), (mark, false));
}
