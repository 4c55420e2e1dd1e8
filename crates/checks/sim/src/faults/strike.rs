//! Each kind of fault.

use super::{Damage, Later, Nemesis, any_zone};
use crate::world::{Cut, Death, Input, SLUGGISH_WELL_MAX};
use crate::{Dice, Setup, Weather, World};
use fastrand::Rng;
use std::time::Duration;
use tallow_protocol::message::healing::HEARD_FOR;
use tallow_protocol::{NodeId, Role};

const YEAR_MILLIS: i64 = 365 * 24 * 60 * 60 * 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    Kill,
    PowerLoss,
    /// A planned stop, with its hand-over.
    Stop,
    /// A store that has ranges is dead, frozen or cut off for longer than the bank waits for it.
    LoseStore,
    ZonePowerLoss,
    /// Every sequencer and store dies at once.
    Blackout,
    /// The process or its machine dies at one of its next writes.
    CrashAtWrite,
    Pause,
    /// Cuts off one node, in one direction or in both.
    Isolate,
    /// Cuts the leader off from the other sequencers alone, so that it keeps taking claims that will be lost.
    Depose,
    CutZone,
    /// Splits the nodes at random.
    Split,
    /// Cuts one node, or every node of its role, off from all those of some role, as a wrong firewall rule would.
    CutRoles,
    BreakConnections,
    Storm,
    SlowJobs,
    /// Syncs take up to a second at one node, or at most of those with its role.
    SlowSyncs,
    /// For a long while every store takes milliseconds over the smallest job, so large reads take seconds.
    SlowStores,
    /// Writes fail, and the process sees the errors.
    DiskError,
    FullDisk,
    Rot,
    OldDisk,
    EmptyDisk,
    /// The schedule that plain Raft does not survive: one follower lags, the other forgets what it has acknowledged,
    /// and then the two are left alone together.
    Amnesia,
    /// A follower forgets an election, and then hears again from the leader that it deposed.
    Restoration,
    ClockJump,
    ClockRate,
    /// Most or all of the sequencers' wall clocks jump together.
    TimeServer,
    /// The operator starts a procedure, or interrupts the one that is running.
    Operate,
    /// Another operator uses a vault of any age, or copies an old bundle.
    Custody,
    /// A start script says `--new-bank` on empty disks.
    NewBankAgain,
    /// The operator runs `tallow recover`, although the bank may be healthy.
    Recover,
}

impl Fault {
    /// How often each fault strikes in one run. About half are left out.
    pub fn mix(setup: &Setup, random: &mut Rng) -> Vec<(Self, u32)> {
        use Fault::*;
        let deaths = [PowerLoss, Stop, ZonePowerLoss, Blackout, CrashAtWrite];
        let links = [Pause, Isolate, Depose, CutZone, Split, BreakConnections, Storm, SlowJobs, SlowStores];
        let machines = [DiskError, FullDisk, Rot, OldDisk, EmptyDisk, Amnesia, Restoration, ClockJump, ClockRate];
        let faults = deaths.into_iter().chain(links).chain(machines);
        let mut mix: Vec<_> = faults.map(|fault| (fault, random.pick(&[0, 0, 0, 1, 2, 6]))).collect();
        mix.extend([(Kill, random.pick(&[1, 4])), (Operate, random.pick(&[0, 4, 12]))]);
        mix.extend([(Custody, random.pick(&[0, 0, 0, 4, 24])), (NewBankAgain, random.pick(&[0, 0, 1]))]);
        mix.extend(setup.has_time_server.then_some((TimeServer, 8)));
        mix.push((Recover, random.pick(&[0, 0, 0, 2])));
        mix.extend(setup.heal_after.map(|_| (LoseStore, mix.iter().map(|(_, weight)| weight).sum::<u32>() / 3 + 1)));
        if setup.has_partial_faults {
            mix.extend([CutRoles, SlowSyncs].map(|fault| (fault, random.pick(&[0, 2, 6]))));
        }
        mix
    }
}

impl Nemesis {
    /// `None` if the fault cannot strike now.
    pub(super) fn strike(&mut self, fault: Fault, world: &mut World) -> Option<()> {
        use Fault::*;
        let now = world.now();
        let until = now + world.random.span(world.setup.fault_time_max / 16, world.setup.fault_time_max);
        let needs_disk =
            matches!(fault, CrashAtWrite | DiskError | FullDisk | Rot | OldDisk | EmptyDisk | NewBankAgain);
        let id = self.choose_victim(needs_disk, world);
        let death = world.random.pick(&[Death::Kill, Death::PowerLoss, Death::PowerLoss]);
        tracing::info!("fault {fault:?} at {now:?} until {until:?}, on node {id} if it takes one");
        match fault {
            Kill => take_down(&[id], Death::Kill, until, world),
            PowerLoss => take_down(&[id], Death::PowerLoss, until, world),
            Stop => world.give(id, Input::Stop),
            LoseStore => self.lose_store(world)?,
            ZonePowerLoss => take_down(&in_any_zone(world), Death::PowerLoss, until, world),
            Blackout => {
                let all = world.ids(|member| matches!(member.role, Role::Sequencer | Role::Store));
                take_down(&all, death, until.min(now + Duration::from_secs(1)), world);
            }
            // Setting a new limit would hide the failure that is about to stop the process.
            CrashAtWrite | DiskError if world.node(id).disk.has_failed() => return None,
            CrashAtWrite | DiskError => {
                let (writes, in_memory) = (world.random.u64(..24), fault == CrashAtWrite && world.random.percent(10));
                // Some strike during recovery, which is otherwise too short to hit.
                if world.random.percent(30) {
                    world.end(id, death);
                }
                let node = world.node(id);
                if in_memory { &node.memory } else { &node.disk }.fail_after(writes);
                node.doom = (fault == CrashAtWrite || node.doom.is_some()).then_some(death);
            }
            Pause => {
                world.pause(id);
                self.plan(until, Later::Resume(id));
                // A suspended machine's steady clock all but stops too.
                if world.random.bool() {
                    world.node(id).clock.set_rate(1, now);
                    self.plan(until, Later::Mend(id));
                }
            }
            Isolate => partition(vec![id], world.ids(|member| member.id != id), until, world),
            Depose => {
                let leader = world.observer.leader()?;
                let others = world.ids(|member| member.role == Role::Sequencer && member.id != leader);
                partition(vec![leader], others, until, world);
                // With a slow clock it takes long to notice.
                if world.random.bool() {
                    world.node(leader).clock.set_rate(10, now);
                    self.plan(until, Later::Mend(leader));
                }
            }
            CutZone | Split => {
                let mut side = if fault == CutZone { in_any_zone(world) } else { world.ids(|_| true) };
                side.retain(|_| fault == CutZone || world.random.bool());
                let rest = world.ids(|member| !side.contains(&member.id));
                partition(side, rest, until, world);
            }
            CutRoles => {
                let (own, other) = (world.nodes[&id].member.role, world.random.pick(&self.targets).0);
                let is_alone = own == other || world.random.bool();
                let side = if is_alone { vec![id] } else { world.ids(|member| member.role == own) };
                let rest = world.ids(|member| member.role == other && member.id != id);
                partition(side, rest, until, world);
            }
            SlowSyncs => {
                let (role, delay) = (world.nodes[&id].member.role, world.random.millis(100, 1000));
                let share = world.random.pick(&[0, 70, 100]);
                for node in world.ids(|member| member.role == role) {
                    if node == id || world.random.percent(share) {
                        world.node(node).speed.sync_delay = delay;
                        self.plan(until + (until - now), Later::Mend(node));
                    }
                }
            }
            BreakConnections => {
                let hints = world.random.bool();
                world.disconnect(id, hints);
            }
            Storm => {
                world.network.weather = Weather::draw(&mut world.random, 40);
                self.plan(until, Later::Calm);
            }
            SlowJobs => {
                world.node(id).sluggish = world.random.millis(50, 1500);
                self.plan(until, Later::Mend(id));
            }
            SlowStores => {
                let sluggish = world.random.span(SLUGGISH_WELL_MAX / 4, SLUGGISH_WELL_MAX);
                for store in world.ids(|member| member.role == Role::Store) {
                    world.node(store).sluggish = sluggish;
                    self.plan(now + (until - now) * 16, Later::Mend(store));
                }
            }
            FullDisk => {
                let room = world.random.u64(..2000);
                let node = world.node(id);
                node.disk.set_capacity(Some(node.disk.used() + room));
                (node.is_full, node.was_full) = (true, true);
                self.plan(until, Later::Mend(id));
            }
            Rot => {
                self.damage(id, Damage::Rot, world)?;
                let file = world.node(id).disk.rot()?;
                world.observer.saved.rot(id);
                tracing::info!("a bit of {file} flips");
                if world.random.bool() {
                    world.end(id, death);
                }
            }
            OldDisk => {
                let at = now + world.random.millis(2, 4000);
                self.plan(at, Later::SwapDisk(id, world.node(id).disk.copy()));
            }
            EmptyDisk => self.plan(now, Later::SwapDisk(id, world.empty_disk())),
            Amnesia => self.amnesia(until, world)?,
            Restoration => self.restoration(until, world)?,
            ClockJump => {
                let member = &world.nodes[&id].member;
                let founder = world.genesis.member(id).is_some();
                if member.role == Role::Sequencer && !(founder && member.zone == self.clock_zone) {
                    return None;
                }
                let size = world.random.pick(&[3000, 60_000, YEAR_MILLIS]);
                world.node(id).clock.error_millis = size * world.random.pick(&[1, 1, -1]);
                // A faulty timer throws off both of a machine's clocks.
                if !world.setup.has_time_server && world.random.percent(30) {
                    world.node(id).clock.set_rate(1000, now);
                }
                self.plan(until + (until - now), Later::Mend(id));
            }
            ClockRate => {
                let percent =
                    world.random.pick(if world.setup.has_time_server { &[5, 30] } else { &[5, 30, 300, 1000] });
                world.node(id).clock.set_rate(percent, now);
                self.plan(until, Later::Mend(id));
            }
            Custody => self.custody.act(world)?,
            NewBankAgain => self.new_bank_again(id, world),
            TimeServer => self.mislead_clocks(until, world)?,
            Operate => self.operator.act(world)?,
            Recover => self.rescuer.act_on_a_whim(world),
        }
        Some(())
    }

    /// Favours the leader, the newest node, and the last victim, which may still be recovering.
    fn choose_victim(&mut self, needs_disk: bool, world: &mut World) -> NodeId {
        let role = world.random.weighted(&self.targets[..if needs_disk { 2 } else { 4 }]);
        let candidates = world.ids(|member| member.role == role);
        let favourite =
            world.random.pick(&[world.observer.leader(), self.last_victim, candidates.last().copied(), None]);
        let victim = favourite.filter(|id| candidates.contains(id)).unwrap_or_else(|| world.random.pick(&candidates));
        *self.last_victim.insert(victim)
    }

    fn lose_store(&mut self, world: &mut World) -> Option<()> {
        let holders = world.ids(|member| !world.log().view().placement.followed_by(member.id).is_empty());
        let id = world.random.choice(holders)?;
        let until = world.now() + HEARD_FOR + world.setup.heal_after? + world.random.millis(100, 8000);
        tracing::info!("node {id} is lost until {until:?}");
        match world.random.u8(..4) {
            0 => cut_both_ways(vec![id], world.ids(|member| member.id != id), until, world),
            1 => {
                world.pause(id);
                self.plan(until, Later::Resume(id));
            }
            _ => {
                world.end(id, Death::PowerLoss);
                world.node(id).down_until = until;
            }
        }
        Some(())
    }

    fn amnesia(&mut self, until: Duration, world: &mut World) -> Option<()> {
        let [leader, lagging, forgetful] = cast(world)?;
        let turning_point = world.now() + world.random.millis(20, 400);
        let until = turning_point + (until - world.now()).max(Duration::from_millis(800));
        world.network.cuts.push(cut(leader, lagging, until));
        self.plan(turning_point, Later::SwapDisk(forgetful, world.node(forgetful).disk.copy()));
        // Sometimes the leader stays just long enough to say how far the log reaches.
        let leaves_at = turning_point + world.random.millis(0, 600) * world.random.u32(..=1);
        self.plan(leaves_at, Later::Cut(cut(leader, forgetful, until)));
        Some(())
    }

    fn restoration(&mut self, until: Duration, world: &mut World) -> Option<()> {
        let ([leader, rebel, forgetful], now) = (cast(world)?, world.now());
        let turning_point = now + world.random.millis(400, 800);
        let until = turning_point + (until - now).max(Duration::from_millis(500));
        for (follower, until) in [(rebel, until), (forgetful, turning_point)] {
            cut_both_ways(vec![leader], vec![follower], until, world);
        }
        // With a slow clock it still takes itself for the leader.
        world.node(leader).clock.set_rate(30, now);
        self.plan(until, Later::Mend(leader));
        self.plan(turning_point, Later::SwapDisk(forgetful, world.node(forgetful).disk.copy()));
        Some(())
    }
}

/// The leader, and then two followers in any order. They are most often voters.
pub(super) fn cast(world: &mut World) -> Option<[NodeId; 3]> {
    let leader = world.nodes[&world.observer.leader()?].member.id;
    let mut followers = world.ids(|member| member.role == Role::Sequencer && member.id != leader);
    world.random.shuffle(&mut followers);
    if world.setup.has_spares() && world.random.percent(80) {
        let voters = world.log().settled_voters().unwrap_or(&[NodeId(1), NodeId(2), NodeId(3)]);
        followers.sort_by_key(|follower| voters.contains(follower));
    }
    Some([leader, followers.pop()?, followers.pop()?])
}

fn cut(from: NodeId, to: NodeId, until: Duration) -> Cut {
    Cut { from: vec![from], to: vec![to], until, holds: false }
}

pub(super) fn cut_both_ways(side: Vec<NodeId>, rest: Vec<NodeId>, until: Duration, world: &mut World) {
    world.network.cuts.push(Cut { from: side.clone(), to: rest.clone(), until, holds: false });
    world.network.cuts.push(Cut { from: rest, to: side, until, holds: false });
}

fn in_any_zone(world: &mut World) -> Vec<NodeId> {
    let zone = any_zone(world);
    world.ids(|member| member.zone == zone)
}

/// Each node comes back at its own time, by `until` or soon after.
fn take_down(ids: &[NodeId], death: Death, until: Duration, world: &mut World) {
    for &id in ids {
        world.end(id, death);
        let outage = until - world.now();
        world.node(id).down_until = world.now() + world.random.span(outage / 2, outage);
    }
}

/// Cuts both directions half of the time, and otherwise one.
fn partition(side: Vec<NodeId>, rest: Vec<NodeId>, until: Duration, world: &mut World) {
    let (directions, holds) =
        (world.random.pick(&[[true, true], [true, true], [true, false], [false, true]]), world.random.percent(30));
    tracing::info!("{side:?} is cut off (out, in: {directions:?})");
    for (cuts, (from, to)) in directions.into_iter().zip([(side.clone(), rest.clone()), (rest, side)]) {
        world.network.cuts.extend(cuts.then_some(Cut { from, to, until, holds }));
    }
}
