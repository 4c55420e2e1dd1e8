//! Status queries that wait for a read index before they read.

use crate::rig::{GATEWAY, Rig};
use tallow_cashu::Spent;
use tallow_protocol::message::operation::Outcome;
use tallow_protocol::message::read::Answer;

/// Asks about one coin while the log grows every millisecond. Returns the outcome after 30, and the look-ups that it took.
fn ask_a_busy_bank(rig: &mut Rig) -> (Option<Outcome>, usize) {
    let requests = rig.requests(rig.status());
    let (request, before) = (requests.start[0].0, rig.lookups);
    rig.tell(GATEWAY, requests);
    for _ in 0..30 {
        rig.log.head.position += 1;
        rig.stores_at = rig.log.head;
        rig.run(1);
    }
    (rig.outcome(request), rig.lookups - before)
}

#[test]
fn while_queries_find_unspent_coins_each_reads_once() {
    let mut rig = Rig::new();
    for lookups in [2, 1, 1] {
        assert_eq!(ask_a_busy_bank(&mut rig), (Some(Outcome::Status(vec![None])), lookups));
    }
}

#[test]
fn a_query_that_waited_for_a_lost_leader_says_spent_but_never_unspent() {
    let spent = Outcome::Status(vec![Some(Spent::default())]);
    for (answer, outcome) in [(Answer::Tombstone, Some(spent)), (Answer::Absent, None)] {
        let mut rig = Rig::new();
        ask_a_busy_bank(&mut rig);
        rig.reach_leader(false);
        rig.stores_answer = answer;
        assert_eq!(ask_a_busy_bank(&mut rig), (outcome, 1));
    }
}
