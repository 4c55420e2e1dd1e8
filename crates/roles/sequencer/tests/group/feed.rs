//! Feeding the stores, and trimming behind them.

use crate::rig::*;
use tallow_protocol::fixture::{self, claim, write};
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::message::feed::{BACKFILLING_STREAM, Follow, Item, Progress, Unfollow, WINDOW_BYTES};
use tallow_protocol::message::recover::{Backfill, Fence, Inspect};
use tallow_protocol::{Command, Generation, Key, Kind, Mark, Member, Message, NodeId, SlotSet, Slots, Write};

const STORES: [u32; 3] = [10, 11, 12];

fn trimmed(rig: &mut Rig) -> [u64; 3] {
    rig.run(ms(300));
    VOTERS.map(|id| rig.status(id).trimmed)
}

#[test]
fn a_store_gets_its_own_keys_and_every_command_from_memory_and_disk() {
    let mut rig = Rig::new(1);
    rig.commit(0..100);
    rig.propose(Command::Audit);
    rig.settle();
    let slots: SlotSet =
        [Slots { first: 0x1080, last: 0x7000 }, Slots { first: 0xf000, last: 0xffff }].into_iter().collect();
    let wanted: Vec<_> = keys_of(0..100).into_iter().filter(|key| slots.contains(key)).collect();
    for id in VOTERS {
        let items = rig.follow(id, slots.clone(), 0).unwrap();
        assert!(items.iter().any(|(_, item)| *item == Item::Command(Command::Audit)));
        assert_eq!(keys_in(items), wanted);
    }
}

#[test]
fn streams_that_lag_by_different_amounts_each_get_their_own_part() {
    let mut rig = Rig::new(8);
    rig.commit(0..100);
    let leader = rig.leader();
    let all = rig.follow(leader, Slots::ALL.into(), 0).unwrap();
    let starts = [0, 7, 7, 60, 95];
    for (after, stream) in starts.into_iter().zip(1..) {
        rig.post(CLIENT, leader, Follow { stream, ..rig.new_follow(Slots::ALL.into(), after) });
    }
    rig.run(ms(400));
    for (mut after, stream) in starts.into_iter().zip(1..) {
        let wanted = keys_in(all.iter().filter(|(position, _)| *position > after).cloned().collect());
        let mut items = Vec::new();
        for (_, message) in &rig.inbox {
            if let Message::Span(span) = message
                && span.stream == stream
            {
                assert_eq!(std::mem::replace(&mut after, span.stamp.mark.position), span.after);
                items.extend(items_of(span));
            }
        }
        assert_eq!(keys_in(items), wanted);
    }
}

/// load-6
#[test]
fn a_silent_store_is_not_fed_along_with_one_that_speaks() {
    let mut rig = Rig::new(1);
    let leader = rig.leader();
    let follow = rig.new_follow(Slots::ALL.into(), 0);
    // Only a store's first stream falls silent so soon.
    [0, 1].into_iter().for_each(|stream| rig.post(CLIENT, leader, Follow { stream, ..follow.clone() }));
    rig.run(ms(150));
    rig.commit(0..1);
    rig.run(ms(10));
    let keys = [0, 1].map(|stream| {
        let spans = rig.inbox.iter().filter_map(|(_, it)| if let Message::Span(it) = it { Some(it) } else { None });
        keys_in(spans.filter(|span| span.stream == stream).flat_map(items_of).collect())
    });
    assert_eq!(keys, [Vec::new(), keys_of(0..1)]);
}

/// reports-5
#[test]
fn a_backlog_comes_in_spans_that_a_narrow_line_carries_in_time() {
    let mut rig = Rig::new(1);
    let leader = rig.leader();
    for first in (0..8000).step_by(100) {
        let outputs = (first + 1..first + 100).map(|n| write(Kind::Output, 1, n, 1));
        let spend = claim([write(Kind::Note, 1, first, 128)].into_iter().chain(outputs));
        assert_eq!(rig.claim(leader, rig.status(leader).committed, spend), Verdict::Committed);
    }
    rig.post(CLIENT, leader, rig.new_follow(Slots::ALL.into(), 0));
    rig.run(ms(400));
    let weight = |(_, message): &(_, Message)| if let Message::Span(span) = message { span.weight() } else { 0 };
    assert!(rig.inbox.iter().map(weight).sum::<usize>() > 100 << 10);
    assert!(rig.inbox.iter().all(|message| weight(message) < 65 << 10));
}

fn keys_sent(rig: &Rig, stream: u8) -> Vec<Key> {
    let spans = rig.inbox.iter().filter_map(|(_, it)| if let Message::Span(span) = it { Some(span) } else { None });
    keys_in(spans.filter(|span| span.stream == stream).flat_map(items_of).collect())
}

/// log-7
#[test]
fn a_lone_sequencer_feeds_its_tail_as_far_as_the_store_has_seen_it_committed() {
    let mut rig = Rig::new(2);
    let [leader, one, two] = rig.roles();
    rig.cuts.extend([(one, leader), (two, leader)]);
    let marks = [1, 2].map(|n| {
        rig.send_claim(leader, rig.status(leader).committed, deposit(1, n));
        rig.run(ms(10));
        *rig.marks.values().next_back().unwrap()
    });
    [one, two].into_iter().for_each(|id| rig.kill(id));
    rig.run(ms(3000));
    let other = Mark { hash: [1; 16], ..marks[0] };
    for (stream, seen) in [(0, marks[0]), (1, other)] {
        rig.post(CLIENT, leader, Follow { stream, seen, ..rig.new_follow(Slots::ALL.into(), 0) });
    }
    rig.run(ms(400));
    assert_eq!((keys_sent(&rig, 0), keys_sent(&rig, 1)), (keys_of(1..2), vec![]));
}

/// A follower syncs a claim and is then cut off, so it hears no more of it. If `commits`, the leader has synced the claim
/// too and confirms it. If not, the leader dies before its own sync, and the other two go on without the claim.
///
/// Returns all that the follower has heard from its peers, and what it then feeds to a store of its zone.
fn feed_of_a_follower_that_is_cut_off_after_a_sync(commits: bool) -> (Vec<Message>, Vec<Key>) {
    let mut rig = Rig::new(2);
    let [leader, lone, other] = rig.roles();
    rig.run(ms(105));
    (rig.tape, rig.node(leader).job_micros) = (Some(Vec::new()), 10_000..10_001);
    rig.cuts.insert((leader, other));
    let tag = rig.send_claim(leader, rig.status(leader).committed, deposit(1, 1));
    rig.run(ms(8));
    let heard = rig.tape.take().unwrap().into_iter().filter(|(_, to, _)| *to == lone).map(|(.., it)| it).collect();
    assert!(rig.status(lone).last > rig.status(lone).committed);
    rig.cuts.clear();
    rig.isolate(lone);
    if commits {
        assert_eq!(rig.verdict(tag, ms(100)), Some(Verdict::Committed));
    } else {
        rig.kill(leader);
        rig.start(leader);
    }
    rig.run(ms(3000));
    let next = rig.leader();
    assert_eq!(rig.keys(next), if commits { keys_of(1..2) } else { vec![] });

    rig.inbox.clear();
    rig.post(CLIENT, lone, rig.new_follow(Slots::ALL.into(), 0));
    rig.run(ms(400));
    assert!(rig.inbox.iter().any(|(from, it)| *from == lone && matches!(it, Message::Span(_))));
    (heard, keys_sent(&rig, 0))
}

/// log-7. So it must withhold the confirmed one too, or the retry of a spend that never committed would be signed.
#[test]
fn a_lone_sequencer_withholds_a_lost_claim_and_has_heard_just_what_it_would_of_a_confirmed_one() {
    let [(heard, fed), (heard_of_confirmed, _)] = [false, true].map(feed_of_a_follower_that_is_cut_off_after_a_sync);
    assert!(!heard.is_empty() && heard == heard_of_confirmed);
    assert_eq!(fed, []);
}

#[test]
#[ignore = "known bug: kb-35"]
#[should_panic(expected = "its zone cannot answer the retry")]
fn a_lone_sequencer_feeds_a_confirmed_claim_that_it_has_synced() {
    let (_, fed) = feed_of_a_follower_that_is_cut_off_after_a_sync(true);
    assert_eq!(fed, keys_of(1..2), "its zone cannot answer the retry");
}

/// vault-5
#[test]
fn a_fenced_sequencer_lets_in_the_stores_that_backfill() {
    let mut rig = Rig::new(2);
    let new = Member { id: NodeId(20), ..fixture::view(1).member(NodeId(10)).unwrap().clone() };
    let generation = Generation { number: 1, nonce: 0 };
    let admits = |rig: &mut Rig| {
        rig.post(
            CLIENT,
            1,
            Backfill { generation, merge_jobs: Vec::new(), parties: vec![new.clone()], bequest: Default::default() },
        );
        rig.run(ms(100));
        rig.node(1).admits(20)
    };
    assert!(!admits(&mut rig));
    let fence = Some(Fence { generation, incarnations: Default::default() });
    rig.post(CLIENT, 1, Inspect { id: 0, fence, marks: Vec::new(), wants_tail: false });
    rig.run(ms(100));
    assert!(admits(&mut rig));
}

/// backfill-4
#[test]
fn only_a_stream_that_backfills_is_sent_the_tail() {
    let mut rig = Rig::new(2);
    let [leader, one, two] = rig.roles();
    rig.cuts.extend([(one, leader), (two, leader)]);
    rig.send_claim(leader, rig.status(leader).committed, deposit(1, 1));
    rig.run(ms(20));
    let seen = *rig.marks.values().next_back().unwrap();
    rig.post(CLIENT, leader, rig.new_follow(Slots::ALL.into(), 0));
    rig.post(CLIENT, leader, Follow { stream: BACKFILLING_STREAM, seen, ..rig.new_follow(Slots::ALL.into(), 0) });
    rig.run(ms(400));
    assert_eq!((keys_sent(&rig, 0), keys_sent(&rig, BACKFILLING_STREAM)), (vec![], keys_of(1..2)));
}

#[test]
fn commits_are_pushed_and_nothing_else_is() {
    let mut rig = Rig::new(2);
    let [leader, one, two] = rig.roles();
    rig.follow(leader, Slots::ALL.into(), 0).unwrap();
    let records = |message: &Message| match message {
        Message::Span(span) => Some(keys_in(items_of(span))).filter(|keys| !keys.is_empty()),
        _ => None,
    };
    rig.commit(0..1);
    assert_eq!(rig.receive(ms(0), records), Some(keys_of(0..1)));
    rig.cuts.extend([(one, leader), (two, leader)]);
    rig.send_claim(leader, rig.status(leader).committed, deposit(1, 1));
    assert_eq!(rig.receive(ms(300), records), None);
}

#[test]
fn a_stream_that_its_store_has_left_is_fed_no_more() {
    let mut rig = Rig::new(2);
    rig.commit(0..1);
    let leader = rig.leader();
    rig.follow(leader, Slots::ALL.into(), 0).unwrap();
    rig.post(CLIENT, leader, Follow { attempt: 7, ..rig.new_follow(Slots::ALL.into(), 0) });
    for (attempt, is_fed) in [(6, true), (7, false)] {
        rig.post(CLIENT, leader, Unfollow { attempt });
        rig.run(ms(50));
        rig.inbox.clear();
        rig.commit(attempt as _..(attempt + 1) as _);
        assert_eq!(rig.inbox.iter().any(|(_, message)| matches!(message, Message::Span(_))), is_fed);
    }
}

#[test]
fn a_store_that_does_not_acknowledge_is_sent_one_window() {
    let mut rig = Rig::new(3);
    rig.commit(0..100);
    let leader = rig.leader();
    for n in 0..40 {
        let locked = Write { witness: Some(vec![0; 300_000].into()), ..write(Kind::Coin, 1, 1000 + n, 8) };
        assert_eq!(rig.claim(leader, rig.status(leader).committed, claim([locked])), Verdict::Committed);
    }
    let follow = Follow { stream: 1, ..rig.new_follow(Slots::ALL.into(), 0) };
    rig.post(CLIENT, leader, follow);
    rig.run(ms(1900));
    let weight = |(_, message): &(u32, Message)| if let Message::Span(span) = message { span.weight() } else { 0 };
    assert!((WINDOW_BYTES..WINDOW_BYTES + (1 << 20)).contains(&rig.inbox.iter().map(weight).sum()));
    assert_eq!(rig.keys(leader).len(), 240);
}

#[test]
fn the_log_is_trimmed_behind_three_zones_and_its_files_are_reused() {
    let mut rig = Rig::new(4);
    rig.commit(0..200);
    STORES[..2].iter().for_each(|&store| rig.report_progress(store, 200));
    assert_eq!(trimmed(&mut rig), [0; 3]);
    rig.report_progress(STORES[2], 100);
    assert!(trimmed(&mut rig).iter().all(|position| (1..=100).contains(position)));
    assert_eq!(rig.follow(1, Slots::ALL.into(), 0).unwrap_err().after_min, rig.status(1).trimmed);

    for round in 2..20 {
        rig.commit(100 * round..100 * (round + 1));
        STORES.into_iter().for_each(|store| rig.report_progress(store, 100 * (round + 1)));
        rig.run(ms(200));
        assert!(rig.node(1).disk.used() < 600 << 10);
    }
}

#[test]
fn past_its_budget_it_is_trimmed_behind_two_complete_zones_but_never_one() {
    let mut rig = Rig::created(5);
    rig.budget_bytes = 256 << 10;
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig.commit(0..200);
    rig.report_progress(STORES[0], 200);
    VOTERS.into_iter().for_each(|id| rig.post(STORES[1], id, Progress { durable: 200, ..Progress::default() }));
    assert_eq!(trimmed(&mut rig), [0; 3]);
    assert!(rig.status(1).alarms[0].contains("budget"));
    rig.report_progress(STORES[1], 200);
    assert!(trimmed(&mut rig).iter().all(|&position| position > 100));
    assert!(rig.status(1).log_bytes <= 256 << 10);
}

#[test]
fn wiping_each_sequencer_in_turn_loses_nothing_that_a_store_needs() {
    let mut rig = Rig::new(6);
    rig.commit(0..100);
    let leader = rig.leader();
    let saved = rig.status(leader).committed;
    STORES.into_iter().for_each(|store| rig.report_progress(store, saved));
    rig.commit(100..200);
    assert!(trimmed(&mut rig).iter().all(|&position| position > 0));
    for id in VOTERS {
        rig.kill(id);
        rig.add(id);
        rig.start(id);
        rig.settle();
    }
    for id in VOTERS {
        assert_eq!(keys_in(rig.follow(id, Slots::ALL.into(), saved).unwrap()), keys_of(100..200));
        assert_eq!(rig.status(id).ledger.totals[&1].issued, 1600);
    }
}

#[test]
fn damage_in_an_old_file_costs_only_the_entries_that_it_hits() {
    let mut rig = Rig::new(7);
    rig.commit(0..100);
    let [leader, wiped, _] = rig.roles();
    rig.node(leader).disk.flip("log-00000000000000000004", 8 * (5 * 4096 + 70));
    let gap = rig.follow(leader, Slots::ALL.into(), 0).unwrap_err();
    assert!(rig.status(leader).alarms[0].contains("damaged"));
    assert!(keys_of(0..100).ends_with(&keys_in(rig.follow(leader, Slots::ALL.into(), gap.after_min).unwrap())));

    rig.kill(wiped);
    rig.add(wiped);
    rig.start(wiped);
    rig.settle();
    assert_eq!(rig.status(wiped).ledger.totals[&1].issued, 800);
}

/// salvage-5
#[test]
fn an_old_file_that_stays_unreadable_holds_up_no_follower_and_counts_again_once_it_can_be_read() {
    let (mut rig, file) = (Rig::new(7), "log-00000000000000000004");
    rig.commit(0..100);
    let [leader, wiped, _] = rig.roles();
    rig.node(leader).disk.set_forbidden(file, true);
    rig.kill(wiped);
    rig.add(wiped);
    rig.start(wiped);
    let is_filled =
        |rig: &mut Rig| rig.status(wiped).ledger.totals.get(&1).is_some_and(|it| it.issued == 800).then_some(());
    assert!(rig.until(ms(30_000), is_filled).is_some(), "the follower is never filled");
    assert!(rig.status(leader).alarms[0].contains(file));
    assert!(!rig.follow(leader, Slots::ALL.into(), 0).unwrap_err().is_whole, "a store would count on all of the log");

    rig.node(leader).disk.set_forbidden(file, false);
    rig.run(ms(5000));
    assert_eq!(rig.status(leader).alarms, [""; 0]);
    assert_eq!(rig.keys(leader), keys_of(0..100));
}

/// The simulator's judge takes a sequencer's word for which marks it must first read from its disk.
#[test]
fn a_busy_log_has_the_hashes_of_its_last_eight_entries_in_memory() {
    let mut rig = Rig::new(7);
    let leader = rig.leader();
    for n in 0..200 {
        let before = rig.status(leader).committed;
        rig.commit(n..n + 1);
        let first_hash = rig.node(leader).first_hash();
        assert!(n < 50 || first_hash + 8 <= before, "it has only the hashes from {first_hash} to {before}");
    }
    assert!(rig.node(leader).first_hash() > 0, "nothing left its memory");
}

#[test]
fn a_damaged_file_is_dropped_once_no_store_needs_it() {
    let mut rig = Rig::new(7);
    rig.commit(0..100);
    let leader = rig.leader();
    let saved = rig.status(leader).committed;
    STORES.into_iter().for_each(|store| rig.report_progress(store, saved));
    let kept_from = trimmed(&mut rig)[leader as usize - 1];
    let oldest =
        rig.node(leader).disk.copy().mount().list().unwrap().into_iter().find(|name| name.starts_with("log-")).unwrap();
    rig.kill(leader);
    rig.node(leader).disk.flip(&oldest, 8 * (5 * 4096 + 70));
    rig.start(leader);
    rig.settle();
    rig.follow(leader, Slots::ALL.into(), kept_from).unwrap_err();
    assert!(rig.status(leader).alarms[0].contains("damaged"));

    STORES.into_iter().for_each(|store| rig.report_progress(store, saved));
    assert!(trimmed(&mut rig)[leader as usize - 1] > kept_from);
    assert_eq!(rig.status(leader).alarms, [""; 0]);
}

#[test]
fn a_store_on_a_fork_does_not_keep_old_marks_from_being_checked() {
    let mut rig = Rig::new(9);
    rig.commit(0..150);
    let leader = rig.leader();
    let old = rig.status(leader).mark.unwrap().mark;
    rig.commit(150..200);
    let mut follow = rig.new_follow(Slots::ALL.into(), 3);
    follow.after.hash = [7; 16];
    let mut ask = |id| {
        rig.post(CLIENT, leader, Follow { attempt: id, ..follow.clone() });
        rig.post(
            CLIENT,
            leader,
            Inspect { id, fence: None, marks: Vec::from_iter((id > 20).then_some(old)), wants_tail: false },
        );
        rig.run(ms(20));
        rig.receive(ms(0), |it| if let Message::Inspected(it) = it { Some(it.is_synced) } else { None }).unwrap()
    };
    let answers: Vec<bool> = (0..150).map(&mut ask).collect();
    assert!(answers[100..].contains(&true));
}
