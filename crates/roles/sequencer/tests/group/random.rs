//! Random faults around a stream of claims and the replacement of a voter.

use crate::membership::{NEW, enlist, replacement};
use crate::rig::*;
use std::collections::{BTreeMap, BTreeSet};
use tallow_disk::SimDisk;
use tallow_protocol::message::claim::Verdict;
use tallow_protocol::message::sequencer_admin::{Order, Standing};
use tallow_protocol::{Key, Position, Slots};

const NODES: [u32; 4] = [1, 2, 3, NEW];

fn leaders(rig: &Rig) -> Vec<u32> {
    NODES.into_iter().filter(|&id| rig.is_up(id) && rig.status(id).standing == Standing::Leader).collect()
}

/// The nodes that have yet to vouch since they started or lost their power or their disks, each with what it must next sync to vouch again.
struct Shaken {
    /// The founder that is replaced.
    old: u32,
    nodes: BTreeMap<u32, Option<Position>>,
}

impl Shaken {
    /// One of any two founders holds the newest change of voters, so there is no cause for a hold while both vouch.
    fn answer_holds(&mut self, rig: &mut Rig) {
        for leader in leaders(rig).into_iter().map(|id| rig.status(id)) {
            for replica in leader.replicas.iter().filter(|replica| rig.is_up(replica.node.0)) {
                let Some(awaited) = self.nodes.get_mut(&replica.node.0) else { continue };
                if rig.status(replica.node.0).standing != Standing::Follower {
                    *awaited = None;
                } else if replica.matched >= Some(*awaited.get_or_insert(leader.last + 1)) {
                    self.nodes.remove(&replica.node.0);
                }
            }
        }
        let has_cause = VOTERS.into_iter().any(|id| id != self.old && self.nodes.contains_key(&id));
        assert!(has_cause || rig.held().is_empty(), "the bank is held without cause");
        rig.answer_holds();
    }
}

/// One disk at a time is damaged: `damaged` is the one whose turn it is.
fn inject(rig: &mut Rig, damaged: u32, backups: &mut Vec<SimDisk>, shaken: &mut Shaken) {
    let id = NODES[rig.random.usize(..4)];
    let mut cut_power = |rig: &mut Rig, id| {
        shaken.nodes.insert(id, None);
        rig.cut_power(id);
    };
    match rig.random.u8(..14) {
        0 => rig.isolate(id),
        1 => _ = rig.cuts.insert((id, NODES[rig.random.usize(..4)])),
        2..=4 => rig.cuts.clear(),
        5 => rig.kill(id),
        6 => cut_power(rig, id),
        7 => rig.node(id).is_paused ^= true,
        8 => backups.push(rig.node(damaged).disk.copy()),
        9 => {
            if rig.random.bool() {
                rig.kill(damaged)
            } else {
                rig.cut_power(damaged)
            };
            rig.node(damaged).disk = backups[rig.random.usize(..backups.len())].copy();
            shaken.nodes.insert(damaged, None);
        }
        10 if rig.is_up(id) => rig.stop(id),
        11 => NODES.into_iter().for_each(|id| cut_power(rig, id)),
        12 => {
            let writes = rig.random.u64(..30);
            rig.node(id).disk.fail_after(writes);
        }
        _ => rig.node(id).job_micros = 100..rig.random.u64(200..40_000),
    }
}

fn run(seed: u64) {
    let mut rig = Rig::new(seed);
    let old = rig.random.u32(1..=3);
    enlist(&mut rig, NEW, old);
    rig.run(ms(50));
    let (damaged, mut backups) = (NODES[rig.random.usize(..4)], vec![SimDisk::new(seed)]);
    let (replace_from, mut tags) = (rig.random.u64(..400), Vec::new());
    let mut shaken = Shaken { old, nodes: VOTERS.map(|id| (id, None)).into() };
    rig.noise_percent = rig.random.u8(..10);
    for n in 0..400 {
        if rig.random.u8(..12) == 0 {
            inject(&mut rig, damaged, &mut backups, &mut shaken);
        }
        for id in NODES {
            if !rig.is_up(id) && rig.random.u8(..4) == 0 && rig.try_start(id).is_err() {
                rig.kill(id);
            }
        }
        shaken.answer_holds(&mut rig);
        for leader in leaders(&rig) {
            tags.push((n, rig.send_claim(leader, rig.status(leader).committed, deposit(1, n))));
            if n >= replace_from {
                rig.post(CLIENT, leader, Order { id: 0, action: replacement(old, NEW) });
            }
        }
        let pause = ms(rig.random.u64(..80));
        rig.run(pause);
    }

    (rig.cuts, rig.noise_percent) = (BTreeSet::new(), 0);
    for id in NODES {
        rig.node(id).job_micros = 100..900;
        rig.kill(id);
        rig.start(id);
    }
    rig.run(ms(5000));
    shaken.answer_holds(&mut rig);
    rig.commit(1000..1001);
    rig.run(ms(500));
    let leader = rig.leader();
    let log = rig.follow(leader, Slots::ALL.into(), 0).unwrap();
    for voter in rig.status(leader).replicas.iter().filter(|replica| replica.voter) {
        assert_eq!(rig.keys(voter.node.0), keys_in(log.clone()));
    }
    let keys: BTreeSet<Key> = keys_in(log).into_iter().collect();
    for (n, tag) in tags {
        let is_lost = rig.verdict(tag, ms(0)) == Some(Verdict::Committed) && !keys.contains(&keys_of(n..n + 1)[0]);
        assert!(!is_lost, "deposit {n} was committed and is lost");
    }
}

/// `SEEDS=10000 cargo test --release -p tallow-sequencer random` runs more.
#[test]
fn no_committed_claim_is_lost_and_the_group_recovers() {
    let seeds = std::env::var("SEEDS").map_or(50, |seeds| seeds.parse().unwrap());
    let failed: Vec<u64> = (0..seeds).filter(|&seed| std::panic::catch_unwind(|| run(seed)).is_err()).collect();
    assert_eq!(failed, [0; 0], "these seeds failed");
}
