//! Status queries that come in one message, and so share a task.

use crate::rig::{GATEWAY, Rig};
use tallow_cashu::{Code, Hex, KeysetId, Point, Spent, StatusRequest};
use tallow_curve::wallet;
use tallow_protocol::flow::{Charge, Lane};
use tallow_protocol::message::operation::{Doubt, Operation, Outcome, Requests};
use tallow_protocol::message::read::Answer;

const FIRST: u64 = 1000;

fn coin(name: u8) -> Point {
    Hex(wallet::hash_to_curve(&[name]))
}

fn about(ys: &[Point]) -> StatusRequest {
    StatusRequest { ys: ys.to_vec(), keyset: None, receipts: false }
}

fn states(are_spent: &[bool]) -> Option<Outcome> {
    Some(Outcome::Status(are_spent.iter().map(|is_spent| is_spent.then(Spent::default)).collect()))
}

/// A signer whose stores say this of the coin 0, and that any other is absent. It has found no unspent coin lately.
fn rig_where_coin_0_is(answer: Answer) -> Rig {
    let mut rig = Rig::new();
    rig.ask(Operation::Status(about(&[coin(0)])));
    rig.run(200);
    rig.answers.insert(rig.keys[0], answer);
    rig
}

/// Sends queries in one message, with ids from `first` on.
fn send(rig: &mut Rig, first: u64, queries: &[StatusRequest]) {
    let charge = Charge { lane: Lane::Status, work: 1 };
    let start = (first..).zip(queries).map(|(id, query)| (id, charge, Operation::Status(query.clone()).into()));
    let requests = Requests { start: start.collect(), ..rig.requests(Operation::CatchUp) };
    rig.tell(GATEWAY, requests);
}

fn outcomes<const N: usize>(rig: &Rig) -> [Option<Outcome>; N] {
    std::array::from_fn(|index| rig.outcome(FIRST + index as u64))
}

fn metric(rig: &Rig, name: &str) -> f64 {
    rig.metrics().samples.iter().find(|sample| sample.name == name).unwrap().value
}

#[test]
fn a_query_gets_in_a_batch_the_outcome_that_it_gets_alone() {
    let mut random = fastrand::Rng::with_seed(1);
    let (mut together, mut alone) = (rig_where_coin_0_is(Answer::Tombstone), rig_where_coin_0_is(Answer::Tombstone));
    let keysets = [None, None, Some(together.keyset()), Some(KeysetId::V2(Hex([1; 33])))];
    for first in (1..=10).map(|round| round * FIRST) {
        let mut query = || {
            let count = random.usize(..6).pow(2);
            let any = |_| if random.u8(..40) == 0 { Hex([7; 33]) } else { coin(random.u8(..3)) };
            StatusRequest { ys: (0..count).map(any).collect(), keyset: keysets[random.usize(..4)], receipts: false }
        };
        let queries = [(); 20].map(|()| query());
        send(&mut together, first, &queries);
        (first..).zip(queries.chunks(1)).for_each(|(id, query)| send(&mut alone, id, query));
        [&mut together, &mut alone].into_iter().for_each(|rig| rig.run(60));
        for id in first..first + 20 {
            assert!(alone.outcome(id).is_some() && together.outcome(id) == alone.outcome(id), "query {id}");
        }
    }
    assert!(metric(&together, "signer_batched_queries") > 100.0 && metric(&alone, "signer_batched_queries") == 0.0);
    assert_eq!(metric(&together, "signer_tasks"), 0.0);
}

#[test]
fn without_a_leader_a_batch_says_spent_at_once_and_never_unspent() {
    let mut rig = rig_where_coin_0_is(Answer::Tombstone);
    rig.reach_leader(false);
    send(&mut rig, FIRST, &[about(&[coin(1)]), about(&[coin(0)]), about(&[coin(0), coin(1)])]);
    rig.run(5);
    assert_eq!((outcomes(&rig), metric(&rig, "signer_tasks")), ([None, states(&[true]), None], 1.0));
    rig.run(1500);
    let no_leader = Some(Outcome::Unknown(Doubt::NoLeader));
    assert_eq!(outcomes(&rig), [no_leader.clone(), states(&[true]), no_leader]);
}

#[test]
fn a_batch_says_unspent_only_from_a_store_that_has_reached_the_read_index() {
    // The second round waits for its read index before it reads.
    let mut rig = Rig::new();
    for first in [FIRST, FIRST + 2] {
        rig.log.head.position += 10;
        send(&mut rig, first, &[about(&[coin(1)]), about(&[coin(2)])]);
        rig.run(30);
        assert_eq!([rig.outcome(first), rig.outcome(first + 1)], [None, None]);
        rig.stores_at = rig.log.head;
        rig.run(10);
        assert_eq!([rig.outcome(first), rig.outcome(first + 1)], [states(&[false]), states(&[false])]);
    }
}

#[test]
fn a_query_that_is_refused_neither_fails_nor_delays_the_others() {
    let mut rig = rig_where_coin_0_is(Answer::Tombstone);
    let unknown = StatusRequest { keyset: Some(KeysetId::V2(Hex([1; 33]))), ..about(&[coin(0)]) };
    // A refusal waits for the leader.
    rig.answers_read_indexes = false;
    send(&mut rig, FIRST, &[unknown, about(&[Hex([7; 33])]), about(&[coin(0)]), about(&[coin(1)])]);
    rig.run(5);
    assert_eq!(outcomes(&rig), [None, None, states(&[true]), None]);
    rig.answers_read_indexes = true;
    rig.run(200);
    let [unknown, off_curve, _, unspent] = outcomes(&rig);
    let code = |outcome| if let Some(Outcome::Refused(refusal)) = outcome { Some(refusal.code) } else { None };
    assert_eq!([unknown, off_curve].map(code), [Some(Code::KeysetUnknown), Some(Code::Malformed)]);
    assert_eq!(unspent, states(&[false]));
}

#[test]
fn a_key_that_no_store_can_read_holds_up_the_others_only_briefly_and_once() {
    let mut rig = rig_where_coin_0_is(Answer::Unavailable);
    let queries = [about(&[coin(0)]), about(&[coin(1)])];
    send(&mut rig, FIRST, &queries);
    rig.run(400);
    assert_eq!(outcomes(&rig), [None, states(&[false])]);
    send(&mut rig, FIRST + 2, &queries);
    rig.run(100);
    assert_eq!(outcomes(&rig), [None, states(&[false]), None, states(&[false])]);
}

/// sluice-3. The signer reports that a range has no store, so its gateways wait for no split.
#[test]
fn while_a_range_has_no_store_a_query_for_it_holds_up_no_other() {
    let mut rig = rig_where_coin_0_is(Answer::Unavailable);
    rig.has_every_range = false;
    rig.run(600);
    send(&mut rig, FIRST, &[about(&[coin(0)]), about(&[coin(1)])]);
    rig.run(50);
    assert_eq!(outcomes(&rig), [None, states(&[false])]);
}

#[test]
fn a_query_that_is_withdrawn_or_repeated_leaves_its_batch_running() {
    let mut rig = Rig::new();
    let queries = [about(&[coin(1)]), about(&[coin(2)]), about(&[coin(3)])];
    send(&mut rig, FIRST, &queries);
    send(&mut rig, FIRST, &queries);
    rig.tell(GATEWAY, Requests { cancel: vec![FIRST], ..Requests::default() });
    rig.run(20);
    assert_eq!((outcomes(&rig), rig.lookups), ([None, states(&[false]), states(&[false])], 3));
}

/// Each read index wakes every sequencer, so after one that has served many queries the next waits for 4 ms.
#[test]
fn a_stream_of_batches_asks_for_read_indexes_as_seldom_as_their_queries_would() {
    let mut rig = Rig::new();
    for first in (1..=100).map(|round| round * FIRST) {
        send(&mut rig, first, &vec![about(&[coin(1)]); 10]);
        rig.run(1);
    }
    assert!((20..=27).contains(&rig.read_indexes), "{} read indexes in 100 ms", rig.read_indexes);
}
