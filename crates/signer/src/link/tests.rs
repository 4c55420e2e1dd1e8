//! A signer's reads against model stores, a millisecond at a time. Store 10 is in its zone, and 11 and 12 are not.

use super::{Follower, Query, Reads};
use crate::Context;
use crate::task::Progress;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tallow_protocol::fixture::{self, claim, write};
use tallow_protocol::message::read::{Answer, Lookup, Read, ReadReply, Scope};
use tallow_protocol::{Kind, Mark, Message, NodeId};

struct Store {
    /// Look-ups a millisecond, given the time in milliseconds.
    speed: fn(u64) -> usize,
    /// How many milliseconds it is behind the log.
    lag: u64,
    credit: u32,
    queue: VecDeque<Read>,
    /// The work done on the first read in the queue.
    done: usize,
    received: usize,
    queued_max: usize,
}

struct Rig {
    reads: Reads,
    follower: Follower,
    cx: Context,
    millis: u64,
    stores: BTreeMap<u32, Store>,
    /// Whether every key has a record.
    is_spent: bool,
    /// When each task began, and how long each finished one took.
    began: Vec<u64>,
    waits: Vec<u64>,
}

impl Rig {
    fn new(stores_per_zone: u16, speed: fn(u64) -> usize) -> Self {
        let (view, mut cx) = (fixture::view(stores_per_zone), Context::new(1));
        let mut reads = Reads::new(&mut cx.random);
        reads.follow(&view, NodeId(4));
        let store = |id| {
            (id, Store { speed, lag: 0, credit: 500, queue: VecDeque::new(), done: 0, received: 0, queued_max: 0 })
        };
        let stores = (10..10 + 3 * u32::from(stores_per_zone)).map(store).collect();
        let (follower, (began, waits)) = (Follower::new(view), Default::default());
        Self { reads, follower, cx, millis: 0, stores, is_spent: false, began, waits }
    }

    fn store(&mut self, id: u32) -> &mut Store {
        self.stores.get_mut(&id).unwrap()
    }

    /// Begins this many spends of five inputs and five outputs in each millisecond. Returns the longest wait.
    fn run(&mut self, millis: u64, spends: usize) -> u64 {
        self.waits.clear();
        for _ in 0..millis {
            self.millis += 1;
            let (now, mut ready) = (Duration::from_millis(self.millis), Vec::new());
            self.cx.now = now;
            self.follower.marks.accept(NodeId(1), Mark { position: self.millis, ..Mark::default() });
            for _ in 0..spends {
                let task = self.began.len() as u64;
                self.began.push(self.millis);
                let lookup = |n| Lookup { key: fixture::key(10 * task + n), scope: Scope::AllSerials };
                let lookups = (0..10).map(lookup).collect();
                let query = Query { task, lookups, input_count: 5, position_min: 0, is_repeat: false };
                self.reads.push(query, now, &mut ready);
            }
            for store in self.stores.values_mut() {
                for reply in store.serve(self.millis, self.is_spent) {
                    self.reads.handle(reply, now, &mut ready);
                }
            }
            assert!(ready.iter().all(|(_, progress)| matches!(progress, Progress::Read(_))));
            self.waits.extend(ready.iter().map(|(task, _)| self.millis - self.began[*task as usize]));
            self.reads.flush(&mut self.follower, |_| true, &mut self.cx);
            for (to, message) in std::mem::take(&mut self.cx.messages) {
                let (Message::Read(read), store) = (message, self.store(to.node.0)) else { panic!("not a read") };
                store.received += read.lookups.len();
                store.queue.push_back(read);
                store.queued_max = store.queued_max.max(store.queue.iter().map(|read| read.lookups.len()).sum());
            }
        }
        self.waits.iter().copied().max().unwrap_or(u64::MAX)
    }

    /// How many look-ups each store has been sent since the last call.
    fn take_received(&mut self) -> Vec<usize> {
        self.stores.values_mut().map(|store| std::mem::take(&mut store.received)).collect()
    }
}

impl Store {
    fn serve(&mut self, millis: u64, is_spent: bool) -> Vec<ReadReply> {
        let (speed, mut replies) = ((self.speed)(millis), Vec::new());
        self.done += speed;
        while let Some(read) = self.queue.pop_front_if(|read| speed > 0 && read.lookups.len() <= self.done) {
            self.done -= read.lookups.len();
            let record = claim([write(Kind::Coin, 1, 0, 1)]).into_records().find(|_| is_spent);
            let answers = vec![record.map_or(Answer::Absent, Answer::Found); read.lookups.len()];
            let mark = Mark { position: millis.saturating_sub(self.lag), ..Mark::default() };
            replies.push(ReadReply { id: read.id, mark, position_after: mark.position, credit: self.credit, answers });
        }
        self.done *= usize::from(!self.queue.is_empty());
        replies
    }
}

#[test]
fn stores_that_are_too_slow_get_no_more_than_their_credit_and_little_work_twice() {
    let mut rig = Rig::new(1, |_| 5);
    rig.run(5000, 5);
    rig.take_received();
    rig.stores.values_mut().for_each(|store| store.queued_max = 0);
    rig.run(20_000, 5);
    assert!(rig.stores.values().all(|store| store.queued_max <= 510));
    let (sent, useful) = (rig.take_received().iter().sum::<usize>(), 10 * rig.waits.len());
    assert!(useful > 9 * sent / 10 && useful > 20_000 * 13, "{useful} of {sent} look-ups were of use");
    assert!(rig.reads.delay(rig.cx.now) > Duration::from_secs(1), "the gateways are told to hold back");
}

#[test]
fn a_store_that_freezes_costs_one_short_wait_and_is_used_again_once_it_is_well() {
    let mut rig = Rig::new(1, |_| 1000);
    assert_eq!((rig.run(500, 5), rig.take_received()), (1, vec![25_000, 0, 0]));
    rig.store(10).speed = |_| 0;
    assert!(rig.run(100, 5) < 20);
    rig.take_received();
    assert_eq!((rig.run(60_000, 1), rig.take_received()[0]), (1, 0));
    assert_eq!(rig.reads.delay(rig.cx.now), Duration::ZERO);
    rig.store(10).speed = |_| 1000;
    rig.run(5000, 5);
    rig.take_received();
    assert_eq!((rig.run(500, 5), rig.take_received()), (1, vec![25_000, 0, 0]));
}

#[test]
fn a_store_that_runs_a_tenth_of_the_time_or_lags_is_left_alone() {
    let faults: [fn(&mut Store); 3] = [
        |store| store.speed = |millis| if millis % 100 < 10 { 1000 } else { 0 },
        |store| store.speed = |millis| if millis % 1000 < 100 { 1000 } else { 0 },
        |store| store.lag = 50,
    ];
    for fault in faults {
        let mut rig = Rig::new(1, |_| 1000);
        fault(rig.store(10));
        rig.run(1000, 5);
        rig.take_received();
        assert_eq!((rig.run(10_000, 5), rig.take_received()[0]), (1, 0));
    }
}

#[test]
fn nothing_moves_when_every_store_stalls_alike() {
    let mut rig = Rig::new(1, |millis| if millis % 30 < 22 { 1000 } else { 0 });
    rig.run(10_000, 2);
    assert_eq!(rig.take_received(), [200_000, 0, 0]);
}

#[test]
fn in_a_storm_a_retry_costs_one_look_up_however_many_stores_hold_its_keys() {
    let mut rig = Rig::new(4, |_| 1000);
    rig.is_spent = true;
    rig.run(100, 5);
    rig.take_received();
    rig.run(1000, 5);
    assert_eq!((rig.waits.len(), rig.take_received().iter().sum()), (5000, 5000));
    rig.is_spent = false;
    assert_eq!(rig.run(1000, 5), 2, "new payments take two round trips until the storm has passed");
    assert_eq!(rig.run(1000, 5), 1);
}
