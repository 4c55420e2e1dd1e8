//! In every lane, what the gateway saw in the past neither refuses a burst nor holds a backlog back.

use crate::rig::{Rig, keyset, payment, point, swap};
use serde_json::json;
use std::time::Duration;
use tallow_gateway::{Answer, Ticket};

/// A path, a request that differs for each number, and the items of work that a model signer does for it.
type Kind = (&'static str, fn(u64) -> String, usize);

const PAYMENTS: Kind = ("/v1/swap", payment, 2);
const KINDS: [Kind; 4] = [
    PAYMENTS,
    ("/v1/swap", |n| swap(n, 40, point(0)), 80),
    ("/v1/checkstate", |n| json!({ "Ys": [point(n)] }).to_string(), 1),
    ("/v1/restore", |n| json!({ "outputs": [{ "id": keyset(1), "amount": 1, "B_": point(n) }] }).to_string(), 1),
];

/// Clients that each send one request of a kind, to a lone signer that finishes one such request in each step.
struct Crowd {
    rig: Rig,
    kind: Kind,
    sent: u64,
}

impl Crowd {
    fn new(kind: Kind) -> Self {
        let mut rig = Rig::new();
        rig.signers[1..].iter_mut().for_each(|signer| signer.silent = true);
        rig.run(1000);
        Self { rig, kind, sent: 0 }
    }

    fn send(&mut self) -> Ticket {
        self.sent += 1;
        match self.rig.post_from(self.sent, self.kind.0, self.kind.1(self.sent)) {
            Answer::Later(ticket) => ticket,
            Answer::Now(response) => panic!("request {} to {} got {}", self.sent, self.kind.0, response.status),
        }
    }

    /// Sends `count` requests in every `gap` steps.
    fn offer(&mut self, count: u64, gap: u64, steps: u64) -> Vec<Ticket> {
        let mut tickets = Vec::new();
        for step in 0..steps {
            tickets.extend((0..count).filter(|_| step % gap == 0).map(|_| self.send()));
            let signer = &mut self.rig.signers[0];
            signer.items_per_step = if signer.stall.is_zero() { self.kind.2 } else { 0 };
            signer.stall += Duration::from_millis((!signer.stall.is_zero()).into());
            self.rig.run(1);
        }
        tickets
    }

    fn stall(&mut self, is_stalled: bool) {
        self.rig.signers[0].stall = Duration::from_millis(is_stalled.into());
    }

    /// How much of what a trickle of new requests leaves goes to a backlog, in percent.
    fn drain(&mut self, backlog: &[Ticket]) -> u64 {
        let left = |rig: &Rig| backlog.iter().filter(|ticket| !rig.responses.contains_key(ticket)).count() as u64;
        let (began, size) = (self.rig.now(), left(&self.rig));
        while left(&self.rig) > 0 {
            self.offer(1, 20, 100);
        }
        assert!(backlog.iter().all(|ticket| self.rig.responses[ticket].1.status == 200), "{} gave a 503", self.kind.0);
        100 * size * 20 / 19 / (self.rig.now() - began)
    }
}

/// brink-3, famine-6. The trickle's rate was taken for all that the bank could do.
#[test]
fn a_trickle_does_not_make_a_gateway_refuse_the_burst_that_follows() {
    for kind in KINDS {
        let mut crowd = Crowd::new(kind);
        for _ in 0..8 {
            crowd.rig.run(10);
            crowd.rig.cx.now += Duration::from_millis(100);
            crowd.send();
        }
        let burst = crowd.offer(1000, 2000, 1200);
        assert!(burst.iter().all(|ticket| crowd.rig.responses[ticket].1.status == 200));
    }
}

/// brink-4, famine-4, famine-7. Answers take twice as long as before, as they do when a zone has lost its sequencer.
#[test]
fn the_backlog_of_an_outage_gets_what_new_requests_leave_of_a_bank_that_is_slower_for_good() {
    for kind in [KINDS[0], KINDS[2], KINDS[3]] {
        let mut crowd = Crowd::new(kind);
        crowd.rig.distance = 30;
        crowd.offer(1, 20, 3000);
        crowd.stall(true);
        let backlog = crowd.offer(1, 1, 4000);
        crowd.stall(false);
        crowd.rig.distance = 60;
        let percent = crowd.drain(&backlog);
        assert!(percent >= 80, "the backlog of {} drained at {percent}%", kind.0);
    }
}

/// famine-1, load-10. Nobody tells the gateway that the bank has become slower.
#[test]
fn the_backlog_of_an_overload_drains_although_the_bank_has_become_slower_for_good() {
    for (kind, distance) in [(PAYMENTS, 25), (PAYMENTS, 60), (PAYMENTS, 100), (KINDS[2], 40), (KINDS[3], 40)] {
        let mut crowd = Crowd::new(kind);
        crowd.rig.distance = 15;
        crowd.offer(1, 20, 3000);
        crowd.rig.distance = distance;
        let backlog = crowd.offer(2, 1, 7000);
        let percent = crowd.drain(&backlog);
        assert!(percent >= 35, "the backlog of {} drained at {percent}%, at a distance of {distance}", kind.0);
    }
}

/// load-10. The window halved the rate at which the end of a storm cleared, although that was only two seconds of work.
#[test]
fn a_small_backlog_of_an_overload_gets_what_new_requests_leave() {
    for (kind, distance) in [(PAYMENTS, 25), (PAYMENTS, 60), (KINDS[2], 40), (KINDS[3], 40)] {
        let mut crowd = Crowd::new(kind);
        crowd.rig.distance = 15;
        crowd.offer(1, 20, 3000);
        crowd.rig.distance = distance;
        let backlog = crowd.offer(2, 1, 3000);
        let percent = crowd.drain(&backlog);
        assert!(percent >= 80, "the backlog of {} drained at {percent}%, at a distance of {distance}", kind.0);
    }
}
