//! Replication under load, on [links](crate::links) that have a capacity.

use crate::links::Links;
use crate::rig::{CLIENT, Rig, VOTERS, deposit, ms};
use std::time::Duration;
use tallow_protocol::message::claim::{ClaimList, Claims, ReadIndex};

/// Each tick brings an entry's worth of claims, so there are 3,000 entries a second.
const TICK: Duration = Duration::from_micros(333);

fn loaded_rig(seed: u64) -> Rig {
    let mut rig = Rig::created(seed);
    rig.links = Some(Links::default());
    VOTERS.into_iter().for_each(|id| rig.start(id));
    rig
}

/// Sends about 40 claims, and a read index one time in three. The claims' tags begin at `tick << 16`.
fn send_load(rig: &mut Rig, leader: u32, tick: u64) {
    let (committed, mut claims, first_tag) = (rig.status(leader).committed, ClaimList::default(), tick << 16);
    (0..rig.random.u64(1..80)).for_each(|n| claims.push(committed, &deposit(1, tick * 80 + n)));
    rig.post(
        CLIENT,
        leader,
        Claims {
            bank: rig.genesis.charter.bank,
            marks: Vec::new(),
            first_tag,
            claims,
            local_follower: None,
            patience: Default::default(),
        },
    );
    if rig.random.u8(..3) == 0 {
        rig.post(CLIENT, leader, ReadIndex { id: tick, ..ReadIndex::default() });
    }
}

/// Pauses a follower for three seconds. Returns how long it then takes to catch up, if it does within six.
fn pause_a_follower(seed: u64) -> Option<Duration> {
    let mut rig = loaded_rig(seed);
    let [leader, follower, _] = rig.roles();
    let pause = rig.random.u64(1500..9000);
    let wake = pause + 9000;
    for tick in 0..=wake + 18_000 {
        send_load(&mut rig, leader, tick);
        rig.node(follower).is_paused = (pause..wake).contains(&tick);
        // The transport hangs up after 1.2 s of silence, and then drops its queue each second.
        if (pause + 3600..wake).contains(&tick) && (tick - pause - 3600).is_multiple_of(3000) {
            rig.hang_up(leader, follower);
            rig.cuts = (tick + 3000 < wake).then_some((leader, follower)).into_iter().collect();
        }
        rig.run(TICK);
        rig.inbox.clear();
        if tick > wake && rig.status(leader).last - rig.status(follower).last < 100 {
            return Some(TICK * (tick - wake) as u32);
        }
    }
    None
}

#[test]
fn a_paused_follower_catches_up_at_the_speed_of_its_link() {
    let times: Vec<_> = (0..12).map(pause_a_follower).collect();
    assert!(times.iter().all(|time| time.is_some_and(|time| time < ms(2000))), "{times:?}");
}

#[test]
fn a_follower_that_answers_heartbeats_and_syncs_nothing_is_sent_little_more_than_a_window() {
    let mut rig = loaded_rig(1);
    let [leader, stuck, sound] = rig.roles();
    rig.node(stuck).job_micros = 60_000_000..60_000_001;
    for tick in 0..9000 {
        send_load(&mut rig, leader, tick);
        rig.run(TICK);
        rig.inbox.clear();
    }
    let megabytes = [stuck, sound].map(|to| rig.links.as_ref().unwrap().carried(leader, to) >> 20);
    assert!(megabytes[0] < 16 && megabytes[1] > 24, "{megabytes:?}");
}

#[test]
fn slow_syncs_at_two_sequencers_delay_a_commit_by_two_syncs_at_most() {
    for slow in [[0, 1], [1, 2]] {
        let mut rig = loaded_rig(2);
        let roles = rig.roles();
        slow.into_iter().for_each(|role| rig.node(roles[role]).sync_time = ms(100));
        let mut ends = Vec::new();
        // That is long enough to fill two segments.
        for tick in 0..24_000 {
            send_load(&mut rig, roles[0], tick);
            rig.run(TICK);
            rig.inbox.clear();
            let status = rig.status(roles[0]);
            ends.push(status.last);
            let age = TICK * (ends.len() - ends.partition_point(|&last| last <= status.committed)) as u32;
            assert!(age < ms(210), "an entry has waited for {age:?} with {slow:?} slow");
        }
        let names = rig.node(roles[1]).disk.mount().list().unwrap();
        assert!(names.iter().filter(|name| name.starts_with("log-")).count() >= 5, "{names:?}");
    }
}
