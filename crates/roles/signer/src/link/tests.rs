//! A signer's claims against a model leader, and its reads against model stores, a millisecond at a time.
//! Store 10 is in its zone, and 11 and 12 are not.

use super::{Claims, Follower, Query, ReadIndexes, Reads};
use crate::Context;
use crate::task::Progress;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tallow_protocol::fixture;
use tallow_protocol::message::claim::{ReadIndexReply, Verdict, VerdictRun, Verdicts};
use tallow_protocol::message::read::{Answer, Lookup, Read, ReadReply, Scope};
use tallow_protocol::message::view::ViewReply;
use tallow_protocol::{Class, Mark, Message, NodeId};

struct Store {
    /// Look-ups a millisecond, given the time in milliseconds.
    speed: fn(u64) -> usize,
    /// How many milliseconds it is behind the log.
    lag: u64,
    /// Each with the time at which it came.
    queue: VecDeque<(u64, Read)>,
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
    /// When each task began, and how long each finished one took.
    began: Vec<u64>,
    waits: Vec<u64>,
}

impl Rig {
    fn new(speed: fn(u64) -> usize) -> Self {
        let (view, mut cx) = (fixture::view(1), Context::new(1));
        let mut reads = Reads::new(&mut cx.random);
        reads.follow(&view, NodeId(4), cx.now);
        let store = |id| (id, Store { speed, lag: 0, queue: VecDeque::new(), done: 0, received: 0, queued_max: 0 });
        let stores = (10..13).map(store).collect();
        let (follower, (began, waits)) = (Follower::new(view, &mut cx.random), Default::default());
        Self { reads, follower, cx, millis: 0, stores, began, waits }
    }

    fn store(&mut self, id: u32) -> &mut Store {
        self.stores.get_mut(&id).unwrap()
    }

    /// Begins a query of so many keys.
    fn ask(&mut self, keys: u64) {
        let task = self.began.len() as u64;
        self.began.push(self.millis);
        let lookups = (0..keys).map(|n| Lookup { key: fixture::key(1000 * task + n), scope: Scope::AllSerials });
        let query = Query { task, class: Class::Bulk, lookups: lookups.collect(), input_count: 0, position_min: 0 };
        self.reads.push(query, self.cx.now, &mut Vec::new());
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
                let query = Query { task, class: Class::Payment, lookups, input_count: 5, position_min: 0 };
                self.reads.push(query, now, &mut ready);
            }
            for store in self.stores.values_mut() {
                for reply in store.serve(self.millis) {
                    self.reads.handle(reply, now, &mut ready, &mut Default::default());
                }
            }
            assert!(ready.iter().all(|(_, progress)| matches!(progress, Progress::Read(_))));
            self.waits.extend(ready.iter().map(|(task, _)| self.millis - self.began[*task as usize]));
            self.reads.flush(&mut self.follower, |_| true, &mut self.cx);
            for (to, message) in std::mem::take(&mut self.cx.messages) {
                let (millis, Message::Read(read), store) = (self.millis, message, self.store(to.node.0)) else {
                    panic!("not a read")
                };
                store.received += read.lookups.len();
                store.queue.push_back((millis, read));
                store.queued_max = store.queued_max.max(store.queue.iter().map(|(_, read)| read.lookups.len()).sum());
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
    fn serve(&mut self, millis: u64) -> Vec<ReadReply> {
        let (speed, mut replies) = ((self.speed)(millis), Vec::new());
        self.done += speed;
        while let Some((_, read)) = self.queue.pop_front_if(|(_, read)| speed > 0 && read.lookups.len() <= self.done) {
            self.done -= read.lookups.len();
            let answers = vec![Answer::Absent; read.lookups.len()];
            let mark = Mark { position: millis.saturating_sub(self.lag), ..Mark::default() };
            let queue_delay_micros = self.queue.front().map_or(0, |(since, _)| 1000 * (millis - since) as u32);
            replies.push(ReadReply {
                id: read.id,
                mark,
                position_after: mark.position,
                queue_delay_micros,
                held: Default::default(),
                answers,
            });
        }
        self.done *= usize::from(!self.queue.is_empty());
        replies
    }
}

#[test]
fn stores_that_are_too_slow_get_no_more_than_their_windows_and_little_work_twice() {
    let mut rig = Rig::new(|_| 5);
    rig.run(5000, 5);
    rig.take_received();
    rig.stores.values_mut().for_each(|store| store.queued_max = 0);
    rig.run(20_000, 5);
    assert!(rig.stores.values().all(|store| store.queued_max <= 510));
    let (sent, useful) = (rig.take_received().iter().sum::<usize>(), 10 * rig.waits.len());
    assert!(useful > 9 * sent / 10 && useful > 20_000 * 13, "{useful} of {sent} look-ups were of use");
    assert!(rig.reads.delay(Class::Payment, rig.cx.now) > Duration::from_secs(1), "the gateways are told to hold back");
}

/// scan-3. The stores need five seconds for the restores.
#[test]
fn a_small_query_does_not_wait_for_whole_restores_at_slow_stores() {
    let mut rig = Rig::new(|_| 2);
    (0..30).for_each(|_| rig.ask(1000));
    rig.run(2000, 0);
    rig.ask(5);
    rig.run(1000, 0);
    assert!(rig.waits.iter().any(|wait| *wait <= 1000), "the query is not answered within a second");
    rig.run(20_000, 0);
    assert_eq!(rig.reads.delay(Class::Bulk, rig.cx.now), Duration::ZERO);
}

/// load-2.
#[test]
fn a_sudden_load_that_makes_every_replica_late_is_not_copied() {
    let mut rig = Rig::new(|_| 1000);
    rig.run(100, 400);
    rig.run(2000, 0);
    assert!(rig.take_received().iter().all(|count| *count > 10_000), "each store has a wide window");
    rig.stores.values_mut().for_each(|store| store.speed = |_| 30);
    let before = rig.began.len();
    rig.run(300, 20);
    rig.run(2000, 0);
    let (sent, useful) = (rig.take_received().iter().sum::<usize>(), 10 * (rig.began.len() - before));
    assert_eq!(sent, useful);
}

#[test]
fn a_store_that_freezes_costs_one_short_wait_and_is_used_again_once_it_is_well() {
    let mut rig = Rig::new(|_| 1000);
    assert_eq!((rig.run(500, 5), rig.take_received()), (1, vec![25_000, 0, 0]));
    rig.store(10).speed = |_| 0;
    assert!(rig.run(100, 5) < 20);
    rig.take_received();
    assert_eq!((rig.run(60_000, 1), rig.take_received()[0]), (1, 0));
    assert_eq!(rig.reads.delay(Class::Payment, rig.cx.now), Duration::ZERO);
    rig.store(10).speed = |_| 1000;
    rig.run(5000, 5);
    rig.take_received();
    assert_eq!((rig.run(500, 5), rig.take_received()), (1, vec![25_000, 0, 0]));
}

#[test]
fn the_reads_that_are_caught_in_a_stall_are_copied_together() {
    let mut rig = Rig::new(|_| 1000);
    rig.run(500, 5);
    rig.store(10).speed = |_| 0;
    let longest = rig.run(100, 5);
    // Those that were sent to the store later in the stall have waited less.
    assert!(rig.waits.iter().filter(|wait| **wait == longest).count() <= 10, "{:?}", rig.waits);
}

#[test]
fn a_store_that_runs_a_tenth_of_the_time_or_lags_is_left_alone() {
    let faults: [fn(&mut Store); 3] = [
        |store| store.speed = |millis| if millis % 100 < 10 { 1000 } else { 0 },
        |store| store.speed = |millis| if millis % 1000 < 100 { 1000 } else { 0 },
        |store| store.lag = 50,
    ];
    for fault in faults {
        let mut rig = Rig::new(|_| 1000);
        fault(rig.store(10));
        rig.run(1000, 5);
        rig.take_received();
        assert_eq!((rig.run(10_000, 5), rig.take_received()[0]), (1, 0));
    }
}

#[test]
fn nothing_moves_when_every_store_stalls_alike() {
    let mut rig = Rig::new(|millis| if millis % 30 < 22 { 1000 } else { 0 });
    rig.run(10_000, 2);
    assert_eq!(rig.take_received(), [200_000, 0, 0]);
}

/// Every store has lately been frozen for 40 ms, so by the rule for late a read would wait out the next freeze.
#[test]
fn among_stores_that_all_freeze_by_turns_a_read_waits_for_a_short_silence_only() {
    let mut rig = Rig::new(|_| 1000);
    rig.store(10).speed = |millis| if millis % 300 < 40 { 0 } else { 1000 };
    rig.store(11).speed = |millis| if (millis + 100) % 300 < 40 { 0 } else { 1000 };
    rig.store(12).speed = |millis| if (millis + 200) % 300 < 40 { 0 } else { 1000 };
    rig.run(2000, 5);
    let longest = rig.run(5000, 5);
    assert!(longest <= 6, "a read waited {longest} ms");
}

/// Each store is silent for 6 ms in every 9, so most reads seem to be caught in a freeze.
#[test]
fn early_copies_add_an_eighth_at_most_to_the_work_of_stores() {
    let mut rig = Rig::new(|_| 1000);
    rig.store(10).speed = |millis| if millis % 9 >= 6 && millis % 200 >= 20 { 1000 } else { 0 };
    rig.store(11).speed = |millis| if (millis + 3) % 9 >= 6 && millis % 200 >= 20 { 1000 } else { 0 };
    rig.store(12).speed = |millis| if (millis + 6) % 9 >= 6 && millis % 200 >= 20 { 1000 } else { 0 };
    rig.run(1000, 5);
    rig.take_received();
    rig.run(10_000, 5);
    let copies = rig.take_received().iter().sum::<usize>() - 500_000;
    assert!((10_000..=500_000 / 8 + 2048).contains(&copies), "{copies} look-ups were copied");
}

/// A claim that waited here would go stale, and one that was given up at a time-out would reach a slow leader twice.
#[test]
fn claims_never_wait_for_each_other_and_are_given_up_only_once_a_read_index_has_overtaken_them() {
    let (mut cx, mut ready) = (Context::new(1), Vec::new());
    let mut follower = Follower::new(fixture::view(1), &mut cx.random);
    let (mut claims, mut read_indexes) = (Claims::new(&mut cx.random), ReadIndexes::new(&mut cx.random));
    follower.handle(
        NodeId(1),
        None,
        ViewReply { term: 1, leads: true, is_reliable: true, ..ViewReply::default() },
        cx.now,
    );
    for task in 0..100 {
        claims.push(task, 0, fixture::claim([fixture::write(tallow_protocol::Kind::Coin, 1, task, 1)]), cx.now);
        claims.flush(&follower, &read_indexes, None, |_| true, &mut cx);
    }
    assert_eq!(std::mem::take(&mut cx.messages).len(), 100);

    cx.now += Duration::from_secs(10);
    claims.expire(&follower, &read_indexes, cx.now, &mut ready);
    read_indexes.flush(&follower, None, claims.is_late(&follower, cx.now), &mut cx);
    let [(_, Message::ReadIndex(read_index))] = &cx.messages[..] else { panic!("no read index was asked for") };
    assert!(ready.is_empty());
    let reply = ReadIndexReply { id: read_index.id, stamp: Default::default(), time: 0, version: 0 };
    read_indexes.handle(follower.leader().unwrap().node, reply, &follower);
    claims.expire(&follower, &read_indexes, cx.now, &mut ready);
    assert_eq!(ready.len(), 100);
}

#[test]
fn a_store_may_leave_the_view_and_return_while_it_has_reads() {
    let mut rig = Rig::new(|_| 1000);
    rig.run(1, 5);
    let mut without = tallow_protocol::View::clone(&rig.follower.view);
    without.members.retain(|member| member.id != NodeId(10));
    rig.reads.follow(&without, NodeId(4), rig.cx.now);
    rig.reads.follow(&rig.follower.view, NodeId(4), rig.cx.now);
    assert_eq!((rig.run(5, 0), rig.waits.len()), (1, 5));
}

/// deputy-1
#[test]
fn a_copy_of_a_signer_takes_no_verdict_on_its_twins_claim() {
    let [original, copy] = [1, 2].map(|coin| {
        let mut cx = Context::new(1);
        let mut follower = Follower::new(fixture::view(1), &mut cx.random);
        let (mut claims, read_indexes) = (Claims::new(&mut cx.random), ReadIndexes::new(&mut cx.random));
        let reply = ViewReply { term: 1, leads: true, is_reliable: true, ..ViewReply::default() };
        follower.handle(NodeId(1), None, reply, cx.now);
        for coin in [coin, 3] {
            claims.push(coin, 0, fixture::claim([fixture::write(tallow_protocol::Kind::Coin, 1, coin, 1)]), cx.now);
        }
        claims.flush(&follower, &read_indexes, None, |_| true, &mut cx);
        let [(_, Message::Claims(sent))] = &cx.messages[..] else { panic!("no claims were sent") };
        let run = VerdictRun { chain: sent.claims.chain(), ..VerdictRun::new(sent.first_tag, 2, Verdict::Committed) };
        (run, claims, follower)
    });
    let (own, mut claims, mut follower) = copy;
    assert_eq!(original.0.first_tag, own.first_tag);
    let signed = [original.0, own].map(|run| {
        let verdicts = Verdicts {
            stamp: Some(Default::default()),
            runs: vec![run],
            floor: Default::default(),
            has_no_archive: false,
        };
        let mut ready = Vec::new();
        claims.handle(NodeId(2), verdicts, &mut follower, Duration::ZERO, &mut ready, &mut Default::default());
        ready.len()
    });
    assert_eq!(signed, [0, 2]);
}

/// A query that does not wait must read twice if its coins are unspent, so waiting must not end just when the bank is busy.
#[test]
fn a_query_waits_for_a_read_index_through_a_queue_but_not_over_a_distance() {
    let wait = |commit, floor| {
        let (mut cx, mut ready) = (Context::new(1), Vec::new());
        let (mut follower, mut read_indexes) =
            (Follower::new(fixture::view(1), &mut cx.random), ReadIndexes::new(&mut cx.random));
        follower.floor = Duration::from_millis(floor);
        read_indexes.push_early(1, 1, cx.now);
        (0..1000).find(|millis| {
            follower.note_commit(Duration::from_millis(commit), Duration::from_millis(*millis));
            read_indexes.release(&mut follower, Duration::from_millis(*millis), &mut ready);
            !ready.is_empty()
        })
    };
    assert_eq!([wait(5, 5), wait(60, 60), wait(35, 5), wait(900, 5)], [20, 20, 50, 80].map(Some));
}
