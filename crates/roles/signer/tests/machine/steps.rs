//! Tasks that are away on a computing thread.

use crate::rig::{GATEWAY, Rig};
use tallow_protocol::Message;
use tallow_protocol::flow::{Charge, Lane};
use tallow_protocol::message::operation::{Doubt, Outcome, Requests};

const GIVEN_UP: Option<Outcome> = Some(Outcome::Unknown(Doubt::Unavailable));
/// More status queries than the main thread would take on itself.
const QUERIES: std::ops::Range<u64> = 1000..1100;

/// A signer with the swaps 1 and 2 and the [`QUERIES`] in jobs that have not finished.
fn rig_with_jobs() -> Rig {
    let mut rig = Rig::new();
    let (swap, status) = (rig.swap(), rig.status());
    let [mut requests, second] = [swap.clone(), swap].map(|swap| rig.requests(swap));
    requests.start.extend(second.start);
    requests.start.extend(QUERIES.map(|id| (id, Charge { lane: Lane::Status, work: 1 }, status.clone().into())));
    rig.holds_jobs = true;
    rig.tell(GATEWAY, requests);
    rig.run(20);
    assert!(rig.held_jobs() > 0 && rig.lookups == 0);
    rig
}

fn tasks(rig: &Rig) -> f64 {
    rig.metrics().samples.iter().find(|sample| sample.name == "signer_tasks").unwrap().value
}

fn claims(rig: &Rig) -> u32 {
    rig.sent.iter().map(|it| if let Message::Claims(sent) = it { sent.claims.count() } else { 0 }).sum()
}

/// A job judges its tasks by the view of the history that the recovery gives up.
#[test]
fn tasks_that_are_away_die_with_their_generation() {
    let mut rig = rig_with_jobs();
    rig.log.recover(0, 200);
    rig.stores_at = rig.log.head;
    rig.run(300);
    assert!([1, 2].into_iter().chain(QUERIES).all(|request| rig.outcome(request) == GIVEN_UP));
    rig.holds_jobs = false;
    rig.run(100);
    assert_eq!((rig.held_jobs(), rig.lookups, tasks(&rig)), (0, 0, 0.0));
}

#[test]
fn a_request_that_is_withdrawn_while_it_is_away_goes_no_further() {
    let mut rig = rig_with_jobs();
    rig.tell(GATEWAY, Requests { cancel: vec![1, 2, QUERIES.start], ..Requests::default() });
    rig.holds_jobs = false;
    rig.run(40);
    assert_eq!((claims(&rig), rig.outcome(1), rig.outcome(QUERIES.start)), (0, None, None));
    assert!(QUERIES.skip(1).all(|request| rig.outcome(request) == Some(Outcome::Status(vec![None]))));
}

#[test]
fn a_few_queries_wait_for_no_thread() {
    let mut rig = Rig::new();
    rig.holds_jobs = true;
    let [mut requests, second] = [(); 2].map(|()| rig.requests(rig.status()));
    requests.start.extend(second.start);
    rig.tell(GATEWAY, requests);
    rig.run(20);
    assert!([1, 2].into_iter().all(|request| rig.outcome(request) == Some(Outcome::Status(vec![None]))));
}

/// The signer admits a swap by the shape that its gateway states, before any thread has decoded it.
#[test]
fn a_swap_that_lacks_its_stated_shape_is_handed_back() {
    for inputs in [0, 200] {
        let mut rig = Rig::new();
        let swap = rig.swap();
        let requests = rig.requests(swap);
        let (id, charge, _) = requests.start[0];
        // The message's tag, the length of its list, the request's id and charge, and the operation's tag
        let shape_at = borsh::object_length(&(0_u8, 0_u32, id, charge, 0_u8)).unwrap();
        let mut bytes = borsh::to_vec(&Message::from(requests)).unwrap();
        assert_eq!(std::mem::replace(&mut bytes[shape_at], inputs), 1);
        rig.tell_bytes(GATEWAY, &bytes);
        rig.run(20);
        assert_eq!((rig.outcome(id), rig.lookups, tasks(&rig)), (GIVEN_UP, 0, 0.0));
    }
}
