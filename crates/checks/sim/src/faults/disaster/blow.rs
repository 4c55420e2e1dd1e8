//! The moment at which a disaster strikes.

use super::{Act, Course, Disaster, bring_back, keep_away, zone_of};
use crate::faults::{Damage, Later, Nemesis};
use crate::world::Death;
use crate::{Dice, World};
use std::time::Duration;
use tallow_disk::SimDisk;
use tallow_protocol::{NodeId, Role};

/// The longest that nodes stay away. It leaves time for a roll call to give up on them, and then for a recovery.
const ABSENCE_MAX: Duration = Duration::from_secs(12);
/// An absence that every roll call must wait out.
const ABSENCE_BRIEF: Duration = Duration::from_millis(2500);

impl Nemesis {
    pub(super) fn blow(&mut self, world: &mut World) {
        use Disaster::*;
        let Some(mut course) = self.disaster.take() else { return };
        let (kind, [leader, follower, laggard]) = (course.kind, course.cast);
        tracing::info!("disaster {kind:?} strikes at {:?}", world.now());
        world.coverage.hit(&format!("disaster: {kind:?}"));
        self.strikes += 1;
        world
            .coverage
            .add("disaster: while nodes or ranges are being changed", self.operator.is_changing_nodes().into());
        bring_back(&course.lagging, world);
        world.network.news_held_until = None;
        match kind {
            LongOutage | RestoredWhole => return self.black_out(course, world),
            RegionLost => return self.destroy_region(course, world),
            Newcomer => return self.part_from_voters(course, world),
            OlderThanNodes => return self.restore_older_nodes(course, world),
            SecondLoss => return self.begin_refill(course, world),
            AbandonedTail => {
                self.disaster = Some(course);
                return self.grow_tail(world.observer.claims_sent, world);
            }
            SleepingZone => return self.put_zone_to_sleep(course, world),
            _ => {}
        }
        if matches!(kind, FlippedBit | TwoZonesBack)
            || !matches!(kind, CopiedDisk | RunningImage | ClonedProcess | LateNews | StaggeredDisks)
                && world.random.percent(25)
        {
            world.coverage.hit("disaster: every machine restarts");
            world.ids(|_| true).into_iter().for_each(|id| world.end(id, Death::PowerLoss));
        }
        let (old, empty): (&[_], &[_]) = match kind {
            TwoOldDisks | OverwrittenTail | LateNews => (&[leader, follower], &[]),
            StaggeredDisks | LoneZone => (&[follower], &[]),
            ThreeOldDisks | EveryDiskOld => (&course.cast, &[]),
            OldAndEmpty => (&[leader], &[follower]),
            TwoDisksLost | RivalGeneration => (&[], &[leader, follower]),
            ThreeDisksLost | CreatedAgain | ShortRange => (&[], &course.cast),
            _ => (&[], &[]),
        };
        for &id in old {
            self.lose_disk(id, course.backups[&id].disk.clone(), world);
        }
        for &id in empty {
            self.lose_disk(id, world.empty_disk(), world);
        }
        // What befalls all three voters befalls the spares too, unless they are what is left.
        let mut all = course.cast.to_vec();
        if world.setup.has_spares() && old.len() + empty.len() == 3 && world.random.percent(70) {
            for id in world.ids(|member| member.role == Role::Sequencer && !course.cast.contains(&member.id)) {
                let backup = course.backups.get(&id).filter(|_| empty.is_empty());
                self.lose_disk(id, backup.map_or_else(|| world.empty_disk(), |it| it.disk.clone()), world);
                all.push(id);
            }
        }
        match kind {
            CreatedAgain => {
                for id in all.into_iter().filter(|id| world.genesis.member(*id).is_some()).collect::<Vec<_>>() {
                    world.end(id, Death::PowerLoss);
                    world.create(id);
                }
            }
            CopiedDisk | RunningImage | ClonedProcess => {
                let original = world.random.pick(&[leader, leader, follower, laggard]);
                let mut backup =
                    if world.random.bool() { world.back_up(original) } else { course.backups[&original].clone() };
                backup.memory.take_if(|_| kind == CopiedDisk);
                self.damaged.entry(original).or_insert(Damage::Loss);
                course.twin = Some(world.add_twin(original, backup));
                self.plan(world.now() + world.random.millis(1, 1500), Later::Disaster(Act::Split));
            }
            Image | ResumedProcess => {
                let id = if kind == Image { follower } else { world.random.pick(&[leader, follower]) };
                self.damaged.entry(id).or_insert(Damage::Loss);
                world.restore(id, course.backups[&id].clone());
            }
            FlippedBit => {
                self.damaged.insert(follower, Damage::Rot);
                flip_bit_of_log(follower, world);
            }
            LoneZone => zone_of(follower, world).into_iter().for_each(|id| world.end(id, Death::PowerLoss)),
            ZoneAndReboot => world.end(follower, Death::PowerLoss),
            _ => {}
        }
        if kind == RivalGeneration {
            world.setbacks += 1;
            self.disaster = Some(course);
            return self.await_first_recovery(world);
        }
        self.roll_stores_back(&course, world);

        let lasts;
        (course.absent, lasts) = choose_absent(kind, leader, world);
        keep_away(&course.absent, world);
        world.coverage.add("disaster: some nodes stay away", course.absent.len() as u64);
        world.setbacks += 1;
        self.plan(world.now(), Later::Disaster(Act::End(world.now() + lasts)));
        self.rescuer.alert(world);
        self.disaster = Some(course);
    }

    /// Most often no store is touched. Otherwise those of one zone are, or some at random, or all.
    fn roll_stores_back(&mut self, course: &Course, world: &mut World) {
        let mut stores = world.ids(|member| member.role == Role::Store);
        let choice = match course.kind {
            Disaster::LoneZone => 0,
            Disaster::EveryDiskOld | Disaster::HotBackups => 3,
            _ => world.random.u8(..10),
        };
        match choice {
            _ if course.kind == Disaster::ShortRange => {
                let ranges = world.log().view().placement.ranges.clone();
                let range = world.random.choice(ranges).expect("the ranges cover every key");
                stores.retain(|id| range.replicas.contains(id));
            }
            0 => stores.retain(|id| zone_of(course.cast[1], world).contains(id)),
            1 | 2 => stores.retain(|_| world.random.percent(60)),
            3 => {}
            _ => stores.clear(),
        }
        for id in stores {
            let Some(backup) = course.backups.get(&id) else { continue };
            world.coverage.hit("disaster: a store is rolled back too");
            let disk = backup.disk.copy();
            let is_torn = course.kind == Disaster::HotBackups && remove_run(&disk, world).is_some();
            self.lose_disk(id, disk, world);
            if is_torn {
                self.damaged.insert(id, Damage::Rot);
                world.observer.saved.rot(id);
            }
        }
    }

    pub(in crate::faults) fn lose_disk(&mut self, id: NodeId, disk: SimDisk, world: &mut World) {
        self.damaged.entry(id).or_insert(Damage::Loss);
        world.swap_disk(id, disk);
    }
}

/// Who stays away after the blow, and how long the disaster lasts if the bank is not recovered before.
fn choose_absent(kind: Disaster, leader: NodeId, world: &mut World) -> (Vec<NodeId>, Duration) {
    use Disaster::*;
    let mut witnesses = world.ids(|member| matches!(member.role, Role::Store | Role::Signer));
    let brief = world.random.span(ABSENCE_BRIEF / 4, ABSENCE_BRIEF);
    let long = world.random.pick(&[ABSENCE_MAX, ABSENCE_MAX, brief]);
    match world.random.u8(..12) {
        0..4 if kind == Image => ([witnesses, vec![leader]].concat(), long),
        0..8 if kind == EveryDiskOld => (world.ids(|member| member.role == Role::Signer), long),
        _ if matches!(kind, Image | LoneZone | FlippedBit | ZoneAndReboot | TwoZonesBack) => {
            (zone_of(leader, world), long)
        }
        _ if matches!(kind, LateNews | StaggeredDisks) => (Vec::new(), ABSENCE_BRIEF),
        0 => (zone_of(leader, world), long),
        1 => (zone_of(leader, world).into_iter().filter(|id| *id != leader).collect(), long),
        2 | 3 => {
            witnesses.retain(|_| world.random.percent(30));
            (witnesses, long)
        }
        4 => (witnesses, long),
        5 | 6 => (world.ids(|member| member.role == Role::Signer), long),
        _ => (Vec::new(), world.random.millis(500, 5000)),
    }
}

/// Most often it is the newest, which a copy in order of name misses.
fn remove_run(disk: &SimDisk, world: &mut World) -> Option<()> {
    let files = disk.mount();
    let runs: Vec<_> = files.list().ok()?.into_iter().filter(|name| name.ends_with(".run")).collect();
    let name = if world.random.percent(70) { runs.last() } else { world.random.choice(&runs) };
    files.remove(name?).and_then(|()| files.sync_names()).ok()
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
