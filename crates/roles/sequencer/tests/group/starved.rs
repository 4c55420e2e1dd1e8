//! Sequencers that are alive, but get little time on a processor.

use crate::rig::{Rig, VOTERS, ms};
use std::time::Duration;

/// The longest time in which no sequencer commits anything, while each is paused whenever `is_stalled` says so.
/// A leader appends the time every second.
fn longest_gap(rig: &mut Rig, seconds: u64, mut is_stalled: impl FnMut(&mut Rig, u32) -> bool) -> Duration {
    let (end, mut last, mut longest) = (rig.now + ms(1000 * seconds), (0, rig.now), Duration::ZERO);
    while rig.now < end {
        for _ in 0..20 {
            VOTERS.into_iter().for_each(|id| rig.node(id).is_paused = is_stalled(rig, id));
            rig.run(ms(10));
        }
        let committed =
            VOTERS.into_iter().filter(|&id| rig.is_up(id)).map(|id| rig.status(id).committed).max().unwrap();
        if committed > last.0 {
            last = (committed, rig.now);
        }
        longest = longest.max(rig.now - last.1);
    }
    longest
}

fn with_syncs(seed: u64, millis: u64) -> (Rig, [u32; 3]) {
    let mut rig = Rig::new(seed);
    let roles = rig.roles();
    VOTERS.into_iter().for_each(|id| rig.node(id).sync_time = ms(millis));
    rig.run(ms(2000));
    (rig, roles)
}

#[test]
fn starved_followers_slow_the_commits_and_do_not_stop_them() {
    let gaps = (0..3).zip([(1500, false), (800, true), (1500, true)].into_iter().cycle()).map(
        |(seed, (period, is_one_dead))| {
            let (mut rig, [leader, _, third]) = with_syncs(seed, 30);
            if is_one_dead {
                rig.kill(third);
            }
            let phase = |rig: &Rig, id: u32| (rig.now.as_millis() as u64 + u64::from(id) * seed * 10) % period;
            longest_gap(&mut rig, 50, |rig, id| id != leader && phase(rig, id) >= 20)
        },
    );
    let gaps = Vec::from_iter(gaps);
    assert!(gaps.iter().all(|gap| *gap < ms(30_000)), "nothing committed for half a minute: {gaps:?}");
}
