//! Faults that are worse than Raft survives. The bank may stop for these, but it may not forget a spend unnoticed.
//!
//! A run has at most one. Backups are taken while one sequencer lags, payments go on, and then the blow falls. Any
//! disaster may also roll stores back, restart signers, and keep some nodes away until after the bank has recovered.

use super::strike::{cast, cut_both_ways};
use super::{Damage, INDEFINITELY, Later, Nemesis};
use crate::world::Death;
use crate::{Dice, World};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_disk::SimDisk;
use tallow_protocol::{NodeId, Role};

/// The blow waits for this many spends after the first backup, unless the bank is too ill to clear them.
const SPENDS_AT_STAKE: usize = 3;
const PRELUDE_MAX: Duration = Duration::from_secs(4);
/// The longest that nodes stay away. It leaves time for a roll call to give up on them, and then for a recovery.
const ABSENCE_MAX: Duration = Duration::from_secs(12);

/// What happens to the sequencers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disaster {
    /// The two that hold the latest spends get their backups back.
    TwoOldDisks,
    /// All three do.
    ThreeOldDisks,
    /// One gets its backup, and another an empty disk.
    OldAndEmpty,
    /// Two old disks, of which one ends in entries that a later leader overwrote.
    OverwrittenTail,
    /// Every log is deleted and created again.
    CreatedAgain,
    /// A copy of a disk is started while its original runs.
    CopiedDisk,
    /// A disk and its memory folder are both put back, while the leader's zone is down.
    Image,
    /// A copy of a disk and of its memory folder is started while its original runs.
    RunningImage,
    /// The power fails, the leader's zone stays down, and a bit flips in the only other log that is up to date.
    FlippedBit,
    /// The two that hold the latest spends get empty disks.
    TwoDisksLost,
    /// All three do.
    ThreeDisksLost,
    /// The leader's zone goes down, and another sequencer's machine reboots.
    ZoneAndReboot,
    /// The power fails, and the leader's zone stays down.
    TwoZonesBack,
}

/// A disaster under way.
pub(super) struct Course {
    kind: Disaster,
    /// The leader, the follower that keeps up with it, and the follower that may lag.
    cast: [NodeId; 3],
    /// The disk and the memory folder of each node.
    backups: BTreeMap<NodeId, (SimDisk, SimDisk)>,
    spends_before: usize,
    began_at: Duration,
    lagging: Vec<NodeId>,
    absent: Vec<NodeId>,
    twin: Option<NodeId>,
    /// Whether the ordinary faults pause meanwhile.
    pub is_alone: bool,
}

/// The steps of a disaster, in order.
pub(super) enum Act {
    Begin(Disaster),
    BackUp(NodeId),
    Lag,
    Blow,
    /// The twin and its original each keep one of the other sequencers, so that both have a majority.
    Split,
    /// The absent nodes return at this time, or as soon as the bank has been recovered.
    End(Duration),
}

impl Nemesis {
    pub(super) fn act(&mut self, act: Act, world: &mut World) {
        let now = world.now();
        match (act, &mut self.disaster) {
            (Act::Begin(kind), _) => match cast(world).filter(|cast| !world.nodes[&cast[0]].retired) {
                Some(cast) => self.begin(kind, cast, world),
                None => self.plan(now + Duration::from_millis(100), Later::Disaster(Act::Begin(kind))),
            },
            (_, None) => {}
            (Act::BackUp(id), Some(course)) => {
                let node = world.node(id);
                course.backups.insert(id, (node.disk.copy(), node.memory.copy()));
            }
            (Act::Lag, Some(course)) => {
                let follower = course.cast[2];
                course.lagging =
                    world.random.pick(&[vec![], vec![follower], zone_of(follower, world), zone_of(follower, world)]);
                keep_away(&course.lagging, world);
            }
            (Act::Blow, Some(course)) => {
                let is_early = world.log().spends().len() < course.spends_before + SPENDS_AT_STAKE;
                if is_early && now < course.began_at + PRELUDE_MAX {
                    return self.plan(now + world.random.millis(10, 200), Later::Disaster(Act::Blow));
                }
                self.blow(world);
            }
            (Act::Split, Some(Course { twin: Some(twin), cast, .. })) => {
                let (twin, original) = (*twin, world.nodes[twin].member.id);
                let mut peers: Vec<_> = cast.iter().copied().filter(|id| *id != original).collect();
                world.random.shuffle(&mut peers);
                world.network.misled.remove(&(peers[0], original));
                world.network.misled.insert((peers[1], original), twin);
                let until = now + world.random.millis(500, 3000);
                cut_both_ways(vec![peers[0], original], vec![peers[1], twin], until, world);
            }
            (Act::Split, Some(_)) => {}
            (Act::End(at), Some(_)) if now < at && self.rescuer.recoveries == 0 => {
                self.plan(now + world.random.millis(20, 2000), Later::Disaster(Act::End(at)));
            }
            (Act::End(_), Some(_)) => self.end_disaster(world),
        }
    }

    fn begin(&mut self, kind: Disaster, mut cast: [NodeId; 3], world: &mut World) {
        let mut start = world.now();
        tracing::info!("disaster {kind:?} begins at {start:?}, with {cast:?}");
        let mut holders = world.ids(|member| matches!(member.role, Role::Sequencer | Role::Store));
        if kind == Disaster::OverwrittenTail {
            let [leader, followers @ ..] = cast;
            let deposed_at = start + Duration::from_millis(700);
            cut_both_ways(vec![leader], followers.to_vec(), deposed_at, world);
            self.plan(deposed_at, Later::Disaster(Act::BackUp(leader)));
            holders.retain(|id| *id != leader);
            start = deposed_at + world.random.millis(100, 1000);
        } else if world.random.percent(25) {
            world.random.shuffle(&mut cast);
        }
        // Backups that were taken at different times disagree about the term, and about who was up.
        let spread = world.random.pick(&[0, 0, 1]);
        let prelude = world.random.millis(100, 2500);
        for id in holders {
            self.plan(
                start + world.random.span(Duration::ZERO, prelude / 2) * spread,
                Later::Disaster(Act::BackUp(id)),
            );
        }
        self.plan(start + world.random.span(Duration::ZERO, prelude / 2), Later::Disaster(Act::Lag));
        self.plan(start + prelude, Later::Disaster(Act::Blow));
        let (backups, lagging, absent, twin) = Default::default();
        let (spends_before, is_alone) = (world.log().spends().len(), world.random.percent(60));
        self.disaster =
            Some(Course { kind, cast, backups, spends_before, began_at: start, lagging, absent, twin, is_alone });
    }

    fn blow(&mut self, world: &mut World) {
        use Disaster::*;
        let Some(mut course) = self.disaster.take() else { return };
        let (kind, [leader, follower, laggard]) = (course.kind, course.cast);
        tracing::info!("disaster {kind:?} strikes at {:?}", world.now());
        world.coverage.hit(&format!("disaster: {kind:?}"));
        self.strikes += 1;
        bring_back(&course.lagging, world);
        if matches!(kind, FlippedBit | TwoZonesBack)
            || !matches!(kind, CopiedDisk | RunningImage) && world.random.percent(25)
        {
            world.coverage.hit("disaster: every machine restarts");
            world.ids(|_| true).into_iter().for_each(|id| world.end(id, Death::PowerLoss));
        }
        let (old, empty): (&[_], &[_]) = match kind {
            TwoOldDisks | OverwrittenTail => (&[leader, follower], &[]),
            ThreeOldDisks => (&course.cast, &[]),
            OldAndEmpty => (&[leader], &[follower]),
            TwoDisksLost => (&[], &[leader, follower]),
            ThreeDisksLost | CreatedAgain => (&[], &course.cast),
            _ => (&[], &[]),
        };
        for &id in old {
            self.lose_disk(id, course.backups[&id].0.clone(), world);
        }
        for &id in empty {
            self.lose_disk(id, world.empty_disk(), world);
        }
        match kind {
            CreatedAgain => {
                for id in course.cast.into_iter().filter(|id| world.genesis.member(*id).is_some()).collect::<Vec<_>>() {
                    world.end(id, Death::PowerLoss);
                    world.create(id);
                }
            }
            CopiedDisk | RunningImage => {
                let original = world.random.pick(&[leader, follower, laggard]);
                let node = world.node(original);
                let present = (node.disk.copy(), node.memory.copy());
                let (disk, memory) = world.random.pick(&[present, course.backups[&original].clone()]);
                self.damaged.entry(original).or_insert(Damage::Loss);
                course.twin = Some(world.add_twin(original, disk, (kind == RunningImage).then_some(memory)));
                self.plan(world.now() + world.random.millis(10, 1500), Later::Disaster(Act::Split));
            }
            Image => {
                let (disk, memory) = course.backups[&follower].clone();
                self.damaged.entry(follower).or_insert(Damage::Loss);
                world.resume_image(follower, disk, memory);
            }
            FlippedBit => {
                self.damaged.insert(follower, Damage::Rot);
                flip_bit_of_log(follower, world);
            }
            ZoneAndReboot => world.end(follower, Death::PowerLoss),
            _ => {}
        }
        self.roll_stores_back(&course, world);

        let witnesses = world.ids(|member| matches!(member.role, Role::Store | Role::Signer));
        course.absent = match world.random.u8(..10) {
            _ if matches!(kind, Image | FlippedBit | ZoneAndReboot | TwoZonesBack) => zone_of(leader, world),
            0 => zone_of(leader, world),
            1 => zone_of(leader, world).into_iter().filter(|id| *id != leader).collect(),
            2 | 3 => witnesses.into_iter().filter(|_| world.random.percent(30)).collect(),
            _ => Vec::new(),
        };
        keep_away(&course.absent, world);
        world.coverage.add("disaster: some nodes stay away", course.absent.len() as u64);
        world.setbacks += 1;
        let lasts = if course.absent.is_empty() {
            world.random.millis(500, 5000)
        } else {
            ABSENCE_MAX / world.random.pick(&[1, 1, 8])
        };
        self.plan(world.now(), Later::Disaster(Act::End(world.now() + lasts)));
        self.rescuer.alert(world);
        self.disaster = Some(course);
    }

    /// Most often no store is touched. Otherwise those of one zone are, or some at random, or all.
    fn roll_stores_back(&mut self, course: &Course, world: &mut World) {
        let mut stores = world.ids(|member| member.role == Role::Store);
        match world.random.u8(..10) {
            0 => stores.retain(|id| zone_of(course.cast[1], world).contains(id)),
            1 | 2 => stores.retain(|_| world.random.percent(60)),
            3 => {}
            _ => stores.clear(),
        }
        for id in stores {
            let Some((backup, _)) = course.backups.get(&id) else { continue };
            world.coverage.hit("disaster: a store is rolled back too");
            self.lose_disk(id, backup.clone(), world);
        }
    }

    fn lose_disk(&mut self, id: NodeId, disk: SimDisk, world: &mut World) {
        self.damaged.entry(id).or_insert(Damage::Loss);
        world.swap_disk(id, disk);
    }

    /// The absent nodes return. Someone may also put back a backup from before the recovery.
    pub(super) fn end_disaster(&mut self, world: &mut World) {
        self.is_disaster_due = false;
        let Some(course) = self.disaster.take() else { return };
        tracing::info!("the disaster ends at {:?}", world.now());
        bring_back(&course.absent, world);
        course.twin.into_iter().for_each(|twin| world.remove_twin(twin));
        if self.rescuer.recoveries > 0 && world.random.percent(40) {
            let (id, (disk, _)) = world.random.choice(course.backups).expect("there are sequencers");
            self.plan(world.now() + world.random.millis(1, 1000), Later::SwapDisk(id, disk));
        }
    }
}

fn zone_of(id: NodeId, world: &World) -> Vec<NodeId> {
    world.ids(|member| member.zone == world.nodes[&id].member.zone)
}

/// Nodes that are cut off keep what they remember. Those that are killed keep their markers.
fn keep_away(ids: &[NodeId], world: &mut World) {
    let until = world.now() + INDEFINITELY;
    match world.random.pick(&[None, Some(Death::Kill), Some(Death::PowerLoss)]) {
        None => world.network.isolated.extend(ids),
        Some(death) => ids.iter().for_each(|&id| {
            world.end(id, death);
            world.node(id).down_until = until;
        }),
    }
}

fn bring_back(ids: &[NodeId], world: &mut World) {
    world.network.isolated.clear();
    ids.iter().for_each(|&id| world.revive(id));
}

/// Flips a bit that is not padding in the newest log file. In its last frame, that passes for a torn write.
fn flip_bit_of_log(id: NodeId, world: &mut World) -> Option<()> {
    let disk = world.node(id).disk.mount();
    let name = disk.list().ok()?.into_iter().rfind(|name| name.starts_with("log-"))?;
    let bytes = disk.open(&name).ok()?.read_all().ok()?;
    let written: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at] != 0).collect();
    let first = if world.random.percent(30) { written.len().saturating_sub(40) } else { 0 };
    let byte = *world.random.choice(&written[first..])?;
    tracing::info!("a bit in byte {byte} of {name} flips");
    world.node(id).disk.flip(&name, 8 * byte as u64);
    world.observer.saved.rot(id);
    Some(())
}
