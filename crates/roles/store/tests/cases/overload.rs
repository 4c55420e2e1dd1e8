//! What reads cost, and how a store behaves when it is given more than it can do.

use crate::rig::Rig;
use std::ops::Range;
use std::time::Duration;
use tallow_protocol::flow::Window;
use tallow_protocol::message::read::{Answer, LOOKUPS_MAX, Lookup, Read, Scope, SpendLookups};
use tallow_protocol::{Class, EpochTable, Pool, Table, fixture};

/// Starts a bank with so many payments, which store 10 has in its memtable. No more follow.
fn stocked(seed: u64, payments: usize) -> (Rig, Vec<Lookup>) {
    let mut rig = Rig::new(seed, 1);
    rig.paying = false;
    rig.tune = |config| {
        config.engine = tallow_runs::Config { memtable_bytes: 2 << 20, open_threads: 1, ..Default::default() };
        config.scrub_interval *= 1000;
    };
    rig.crash(10);
    rig.start(10);
    [11, 12].into_iter().for_each(|store| rig.crash(store));
    let spent = (0..payments).map(|_| rig.pay()).collect();
    rig.run_until_whole(10);
    rig.disk(10).set_cached_percent(100);
    (rig, spent)
}

fn unspent(numbers: Range<u64>) -> Vec<Lookup> {
    let scope = Scope::EpochTable(EpochTable { epoch: 1, table: Table::Serials });
    numbers.map(|n| Lookup { key: fixture::key(1 << 40 | n), scope }).collect()
}

fn is_found(answer: &Answer) -> bool {
    matches!(answer, Answer::Found(_))
}

#[test]
fn a_retry_costs_one_lookup_wherever_its_records_are() {
    for (is_flushed, cached_percent, size) in [(false, 100, 13), (true, 100, 13), (true, 0, 13), (true, 0, 300)] {
        let (mut rig, spent) = stocked(1, 900);
        rig.run(if is_flushed { 1000 } else { 0 });
        rig.disk(10).set_cached_percent(cached_percent);
        let retries = 900 / size;
        let spends = (0..retries).map(|n| SpendLookups { start: n * size, inputs: size / 2, count: size }).collect();
        let reply = rig.read(10, Read { spends, ..rig.new_read(0, spent[..usize::from(retries * size)].to_vec()) });
        assert!(reply.answers.chunks(size.into()).all(|answers| answers.iter().filter(|it| is_found(it)).count() == 1));
        assert_eq!(rig.metric_sum(10, "runs_block_reads"), if is_flushed { retries.into() } else { 0.0 });
        assert_eq!(rig.metric(10, "store_lookups_spared"), f64::from(retries * (size - 1)));
        assert_eq!(rig.metric(10, "store_lookups_unavailable"), 0.0);
    }
}

#[test]
fn a_spend_is_answered_in_full_unless_an_input_is_found() {
    for cached_percent in [0, 50, 100] {
        let (mut rig, spent) = stocked(2, 300);
        rig.run(1000);
        rig.disk(10).set_cached_percent(cached_percent);
        // The first spend has only outputs that are taken, and the second has a taken input after others.
        let lookups = [&unspent(0..3), &spent[..290], &unspent(3..6), &spent[290..]].concat();
        let spends = [(0, 3, 293), (293, 4, 6)].map(|(start, inputs, count)| SpendLookups { start, inputs, count });
        let answers = rig.read(10, Read { spends: spends.into(), ..rig.new_read(0, lookups) }).answers;
        assert_eq!(answers[..3], [Answer::Absent, Answer::Absent, Answer::Absent]);
        assert!(answers[3..293].iter().chain([&answers[296]]).chain(&answers[299..]).all(is_found));
    }
}

#[test]
fn a_read_with_overlapping_spends_is_unavailable() {
    let (mut rig, spent) = stocked(3, 2);
    let spends = vec![SpendLookups { start: 0, inputs: 1, count: 2 }; 2];
    assert_eq!(rig.read(10, Read { spends, ..rig.new_read(0, spent) }).answers, [const { Answer::Unavailable }; 2]);
}

#[test]
fn a_small_read_stays_on_the_stores_thread_and_a_large_one_is_shared_out() {
    let (mut rig, spent) = stocked(4, LOOKUPS_MAX);
    rig.run(1000);
    rig.read(10, rig.new_read(0, [&unspent(0..200), &spent[..5]].concat()));
    assert_eq!(rig.metric(10, "store_search_jobs"), 0.0);
    assert!(rig.read(10, rig.new_read(0, spent)).answers.iter().all(is_found));
    assert_eq!(rig.metric(10, "store_search_jobs"), 16.0);
}

#[test]
fn a_large_read_sees_one_position() {
    let (mut rig, mut lookups) = stocked(9, LOOKUPS_MAX - 1);
    rig.run(1000);
    lookups.push(Lookup { key: rig.next_key(), ..lookups[1] });
    let id = rig.send_read(10, rig.new_read(0, lookups));
    rig.run(2);
    rig.pay();
    rig.run(100);
    let reply = rig.reply(id).unwrap();
    assert!(reply.position_after > reply.mark.position && reply.answers.last() == Some(&Answer::Absent));
}

#[test]
fn an_expired_read_is_not_served_but_gets_a_reply() {
    let (mut rig, spent) = stocked(5, LOOKUPS_MAX);
    rig.run(1000);
    rig.disks_stalled = true;
    let begun = rig.send_read(10, Read { patience_millis: 100, ..rig.new_read(0, spent.clone()) });
    rig.run(5);
    let queued = rig.send_read(10, Read { patience_millis: 50, ..rig.new_read(0, spent) });
    rig.run(115);
    rig.disks_stalled = false;
    rig.run(20);
    assert_eq!(rig.reply(queued).unwrap().answers, []);
    let found = rig.reply(begun).unwrap().answers.iter().filter(|answer| is_found(answer)).count();
    assert_eq!((found, rig.metric(10, "runs_lookups")), (3 * 256, 3.0 * 256.0));
}

#[test]
fn a_flood_of_reads_neither_holds_up_the_log_nor_fills_memory() {
    let (mut rig, spent) = stocked(6, LOOKUPS_MAX);
    rig.run(1000);
    let mut ids = Vec::new();
    // About twenty times what the store can do.
    for millis in 0..400 {
        let before = rig.metric(10, "runs_lookups");
        ids.push(rig.send_read(10, Read { patience_millis: 60, ..rig.new_read(0, spent.clone()) }));
        if millis % 4 == 0 {
            rig.pay();
        }
        rig.run(1);
        assert!(
            rig.metric(10, "runs_lookups") - before <= LOOKUPS_MAX as f64
                && rig.store(10).position() + 2 >= rig.log.end()
        );
    }
    let answered = ids[200..].iter().filter_map(|id| rig.reply(*id)).flat_map(|reply| &reply.answers);
    assert!(answered.filter(|answer| is_found(answer)).count() > 20_000);

    for _ in 0..200 {
        rig.send_read(10, rig.new_read(0, spent.clone()));
    }
    rig.run(3);
    assert!(rig.metric(10, "store_lookups_queued") + rig.metric(10, "store_lookups_held") < 300_000.0);
}

#[test]
fn the_reported_delay_lets_signers_keep_threads_and_disks_busy_with_a_short_queue() {
    // The rig's jobs take 4.5 ms on average. A store has three of 256 look-ups, or four of 8 on its disk.
    for (cached_percent, capacity_per_second) in [(100, 3.0 * 256.0 / 0.0045), (0, 4.0 * 8.0 / 0.0045)] {
        let (mut rig, spent) = stocked(7, 32);
        rig.run(1000);
        rig.disk(10).set_cached_percent(cached_percent);
        let mut signers = [(); 2].map(|()| (Window::default(), Vec::new()));
        let (settled_at, mut waits, mut found) = (rig.now + 1500, Vec::new(), 0);
        for _ in 0..2500 {
            for (window, outstanding) in &mut signers {
                outstanding.retain(|&(id, sent_at)| {
                    let Some(reply) = rig.reply(id) else { return true };
                    let [took, now] = [rig.now - sent_at, rig.now].map(Duration::from_millis);
                    window.note_reply(took, Duration::from_micros(reply.queue_delay_micros.into()), now);
                    window.release(32, Some(took), now);
                    if rig.now > settled_at {
                        waits.push(rig.now - sent_at);
                        found += reply.answers.iter().filter(|answer| is_found(answer)).count();
                    }
                    false
                });
                while window.spare(Duration::from_millis(rig.now)) > 0 {
                    window.take(32, Duration::from_millis(rig.now));
                    outstanding.push((rig.send_read(10, rig.new_read(0, spent.clone())), rig.now));
                }
            }
            rig.run(1);
        }
        let mean_wait = waits.iter().sum::<u64>() / waits.len() as u64;
        assert!(found as f64 > 0.9 * capacity_per_second && mean_wait < 35, "{found} after {mean_wait} ms");
    }
}

#[test]
fn a_payment_overtakes_bulk_reads_wherever_they_wait() {
    for cached_percent in [100, 0] {
        let (mut rig, spent) = stocked(10, LOOKUPS_MAX);
        rig.run(1000);
        rig.disk(10).set_cached_percent(cached_percent);
        let bulk = [(); 12].map(|()| rig.send_read(10, Read { class: Class::Bulk, ..rig.new_read(0, spent.clone()) }));
        rig.run(20);
        let start = rig.now;
        let reply = rig.read(10, rig.new_read(0, spent[..10].to_vec()));
        assert!(reply.answers.iter().all(is_found) && rig.now - start < 30, "it took {} ms", rig.now - start);
        assert!(reply.queue_delay_micros < 10_000 && rig.reply(bulk[11]).is_none());
    }
}

#[test]
fn payments_slow_down_to_what_flushes_allow_and_do_not_pause() {
    let (mut rig, _) = stocked(8, 1);
    // The bank could make 25,000 payments a second, but a memtable holds 11,000 and takes 2 s to flush.
    rig.job_delay = |pool| if pool == Pool::Disk { 2000 } else { 0 };
    let (start, mut cleared) = (rig.now, [0; 20]);
    let mut last_read = None;
    while rig.now < start + 10_000 {
        let reply = last_read.map(|id| rig.reply(id).map(|reply| reply.mark.position));
        if reply != Some(None) {
            // The leader sends a claim back if its read is too far behind the log.
            if reply.flatten().is_some_and(|position| position + 3 >= rig.log.end()) {
                rig.pay_together(100);
                cleared[(rig.now - start) as usize / 500] += 100;
            }
            last_read = Some(rig.send_read(10, rig.new_read(0, unspent(0..200))));
        }
        rig.run(1);
    }
    assert!(cleared.iter().all(|count| *count >= 500), "{cleared:?} in each half second");
    assert!(cleared[8..].iter().sum::<u64>() > 6 * 5000, "{cleared:?} in each half second");
}
