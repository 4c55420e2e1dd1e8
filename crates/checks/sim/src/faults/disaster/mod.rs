//! Faults that are worse than Raft survives. The bank may stop for these, but it may not forget a spend unnoticed.
//!
//! A run has at most one. Backups are taken while one sequencer lags, payments go on, and then the blow falls. Any
//! disaster may also roll stores back, restart signers, and keep some nodes away until after the bank has recovered.

mod abandon;
mod blow;
mod outage;
mod rival;
mod scripts;
mod sequels;

use super::strike::{cast, cut_both_ways};
use super::{INDEFINITELY, Later, Nemesis};
use crate::world::{Backup, Death};
use crate::{Dice, World};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::{NodeId, Role};

/// The blow waits for this many spends after the first backup, unless the bank is too ill to clear them.
const SPENDS_AT_STAKE: usize = 3;
const PRELUDE_MAX: Duration = Duration::from_secs(4);

/// What happens to the sequencers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Disaster {
    /// The two that hold the latest spends get their backups back.
    TwoOldDisks,
    /// All three do.
    ThreeOldDisks,
    /// So do all stores, so that only the signers remember.
    EveryDiskOld,
    /// One zone lags, a second goes back as a whole, and the third, which alone remembers, is cut off.
    LoneZone,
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
    /// A whole machine goes back to an image, with its running process.
    ResumedProcess,
    /// An image of a whole machine is resumed while its original runs.
    ClonedProcess,
    /// Two old disks, and word of the last commits reaches stores and signers only after both have started.
    LateNews,
    /// Two old disks, one after the other. In between, the second tells stores and signers of commits that they missed.
    StaggeredDisks,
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
    /// The power is off everywhere for over ten minutes.
    LongOutage,
    /// The same, and meanwhile every disk is put back from its backup.
    RestoredWhole,
    /// Two disks are lost. Once the bank is recovered, two zones get their backups back while the third is away.
    RivalGeneration,
    /// Every log is lost, and every replica of one range gets its backup back, so that spends lose some of their records.
    ShortRange,
    /// A new sequencer has no vote yet, and is cut off with one voter and the operator.
    Newcomer,
    /// Nodes are replaced, and then all the others get backups from before that.
    OlderThanNodes,
    /// Every log is lost, and then the disks from which the recovery has the other stores refill.
    SecondLoss,
    /// Every store gets a copy that was made while it ran, and that lacks a run.
    HotBackups,
    /// A leader dies with claims in its tail. Recoveries that keep them are killed, and more nodes are lost in between.
    AbandonedTail,
    /// A zone with a slow signer is cut off through a recovery, until the treasury's mark tells it of that.
    SleepingZone,
    /// Every disk is destroyed, and only the archive is left.
    RegionLost,
}

impl Disaster {
    /// Those that a seed may draw. Of the last two, one is scripted for one race and one needs an archive.
    pub(crate) fn drawn() -> &'static [Self] {
        <Self as clap::ValueEnum>::value_variants().split_last_chunk::<2>().expect("there are some").0
    }

    pub(crate) fn needs_process_image(self) -> bool {
        matches!(self, Self::ResumedProcess | Self::ClonedProcess)
    }
}

/// A disaster under way.
pub(super) struct Course {
    kind: Disaster,
    /// The leader, the follower that keeps up with it, and the follower that may lag.
    cast: [NodeId; 3],
    backups: BTreeMap<NodeId, Backup>,
    spends_before: usize,
    began_at: Duration,
    /// How many recoveries came before the latest blow.
    recoveries_before: usize,
    /// The number of the generation that the first blow ended.
    generation_before: u32,
    lagging: Vec<NodeId>,
    absent: Vec<NodeId>,
    twin: Option<NodeId>,
    /// How many recoveries it has kept from committing.
    abandoned: usize,
    /// Whether the ordinary faults pause meanwhile.
    pub is_alone: bool,
}

/// The steps of a disaster, in order.
pub(super) enum Act {
    Begin(Disaster),
    BackUp(NodeId),
    Lag,
    /// Waits for some spends, and then strikes.
    Ripen,
    /// One sequencer gets its backup ahead of the rest.
    GoBack(NodeId),
    Blow,
    /// Waits until this time for the operator to get to the right point.
    Watch(Duration),
    /// The operator runs `tallow recover`, although the bank may seem well.
    Inquire,
    LoseSource,
    GrowTail(u64),
    Strand,
    Abandon {
        seen: usize,
        deadline: Duration,
    },
    Scatter,
    /// The power returns after a long outage.
    Dawn,
    /// Waits until this time for a recovery, and then undoes it in two zones.
    Relapse(Duration),
    /// The twin and its original each keep one of the other sequencers, so that both have a majority.
    Split,
    /// The absent nodes return at this time, or as soon as the bank has been recovered.
    End(Duration),
}

impl Nemesis {
    pub(super) fn act(&mut self, act: Act, world: &mut World) {
        let now = world.now();
        match (act, &mut self.disaster) {
            // A backup from before the bank first ran cannot be told from a new bank.
            (Act::Begin(kind @ (Disaster::LongOutage | Disaster::RestoredWhole | Disaster::RegionLost)), _)
                if world.log().spends().is_empty() =>
            {
                self.plan(now + Duration::from_millis(100), Later::Disaster(Act::Begin(kind)));
            }
            (Act::Begin(kind @ Disaster::RegionLost), _) if world.awaits_older_keysets() => {
                self.plan(now + Duration::from_millis(100), Later::Disaster(Act::Begin(kind)));
            }
            (Act::Begin(kind), _) => match cast(world).filter(|cast| !world.nodes[&cast[0]].retired) {
                Some(cast) => self.begin(kind, cast, world),
                None => self.plan(now + Duration::from_millis(100), Later::Disaster(Act::Begin(kind))),
            },
            (_, None) => {}
            (Act::BackUp(id), Some(course)) => {
                course.backups.insert(id, world.back_up(id));
            }
            (Act::Lag, Some(course)) => {
                let follower = course.cast[2];
                course.lagging =
                    world.random.pick(&[vec![], vec![follower], zone_of(follower, world), zone_of(follower, world)]);
                if course.kind == Disaster::LoneZone {
                    course.lagging = zone_of(follower, world);
                }
                keep_away(&course.lagging, world);
            }
            (Act::GoBack(id), Some(course)) => {
                let disk = course.backups[&id].disk.clone();
                self.lose_disk(id, disk, world);
            }
            (Act::Blow, Some(_)) => self.blow(world),
            (Act::Watch(deadline), Some(_)) => self.watch(deadline, world),
            (Act::Inquire, Some(_)) => self.rescuer.act_on_a_whim(world),
            (Act::LoseSource, Some(_)) => self.lose_source(world),
            (Act::GrowTail(sent), Some(_)) => self.grow_tail(sent, world),
            (Act::Strand, Some(_)) => self.strand_tail(world),
            (Act::Abandon { seen, deadline }, Some(_)) => self.abandon(seen, deadline, world),
            (Act::Scatter, Some(_)) => self.scatter(world),
            (Act::Dawn, Some(_)) => self.dawn(world),
            (Act::Relapse(deadline), Some(_)) => self.relapse(deadline, world),
            (Act::Ripen, Some(course)) => {
                let is_early = world.log().spends().len() < course.spends_before + SPENDS_AT_STAKE;
                if is_early && now < course.began_at + PRELUDE_MAX {
                    return self.plan(now + world.random.millis(10, 200), Later::Disaster(Act::Ripen));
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
            (Act::End(at), Some(course)) if now < at && self.rescuer.recoveries <= course.recoveries_before => {
                self.plan(at.min(now + world.random.millis(20, 2000)), Later::Disaster(Act::End(at)));
            }
            (Act::End(_), Some(_)) => self.end_disaster(world),
        }
    }

    fn begin(&mut self, kind: Disaster, mut cast: [NodeId; 3], world: &mut World) {
        let is_scripted = matches!(kind, Disaster::OverwrittenTail | Disaster::LateNews | Disaster::StaggeredDisks);
        if !is_scripted && world.random.percent(25) {
            world.random.shuffle(&mut cast);
        }
        tracing::info!("disaster {kind:?} begins at {:?}, with {cast:?}", world.now());
        let holders = world.ids(|member| matches!(member.role, Role::Sequencer | Role::Store));
        match kind {
            Disaster::OverwrittenTail => self.overwrite_tail(cast, holders, world),
            Disaster::LateNews => self.delay_news(cast, holders, world),
            Disaster::TwoDisksLost if world.random.percent(25) => self.hide_commits(cast, holders, world),
            Disaster::StaggeredDisks => self.stagger(cast, holders, world),
            Disaster::Newcomer | Disaster::OlderThanNodes => self.prepare_change(kind, holders, world),
            _ => self.prepare(world.now(), holders, world),
        }
        if world.random.percent(30) {
            self.operator.change_nodes(world);
        }
        let (backups, lagging, absent, twin) = Default::default();
        let (spends_before, is_alone) = (world.log().spends().len(), world.random.percent(60));
        self.disaster = Some(Course {
            kind,
            cast,
            backups,
            spends_before,
            began_at: world.now(),
            recoveries_before: 0,
            generation_before: 0,
            lagging,
            absent,
            twin,
            abandoned: 0,
            is_alone,
        });
    }

    /// The absent nodes return. Someone may also put back a backup from before the recovery.
    pub(super) fn end_disaster(&mut self, world: &mut World) {
        self.is_disaster_due = false;
        let Some(course) = self.disaster.take() else { return };
        tracing::info!("the disaster ends at {:?}", world.now());
        bring_back(&course.absent, world);
        course.twin.into_iter().for_each(|twin| world.remove_twin(twin));
        if self.rescuer.recoveries > 0 && world.random.percent(40) {
            let (id, Backup { disk, .. }) = world.random.choice(course.backups).expect("there are sequencers");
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
