//! Breaks things, as often and as badly as the bank claims to survive.
//!
//! Ordinary faults overlap freely, within the limits under which the bank needs no help: at one time only one sequencer
//! has a damaged disk, only one zone has damaged stores, and either only one sequencer has a wrong wall clock or
//! none has a fast steady clock. A [`Disaster`] goes beyond the limits on disks.

mod at_risk;
mod bucket;
mod clocks;
mod custody;
mod disaster;
mod mints;
mod new_bank;
mod operator;
mod rescuer;
mod strike;

pub use disaster::Disaster;
pub(crate) use operator::Operator;

use crate::world::{Cut, Death};
use crate::{Dice, World};
use disaster::{Act, Course};
use rescuer::Rescuer;
use std::collections::BTreeMap;
use std::time::Duration;
use strike::Fault;
use tallow_disk::SimDisk;
use tallow_protocol::{Member, NodeId, Role};

/// Far enough away to mean "until it is healed".
const INDEFINITELY: Duration = Duration::from_secs(1 << 20);

pub(crate) struct Nemesis {
    pub operator: Operator,
    custody: custody::Custody,
    bucket: bucket::BucketFaults,
    at_risk: at_risk::RiskSetter,
    pub rescuer: Rescuer,
    timeteller: clocks::Timeteller,
    mint_resumer: mints::MintResumer,
    /// Whether the run's disaster is still to come, or under way.
    pub is_disaster_due: bool,
    disaster: Option<Course>,
    /// The zone that is lost while the other two are healthy.
    outcast: Option<String>,
    /// How many faults have struck.
    pub strikes: usize,
    mix: Vec<(Fault, u32)>,
    /// How often each role is the victim. Those with a disk come first.
    targets: [(Role, u32); 4],
    last_victim: Option<NodeId>,
    next: Next,
    later: BTreeMap<(Duration, usize), Later>,
    planned: usize,
    damaged: BTreeMap<NodeId, Damage>,
    /// The zone whose sequencer may have a wrong wall clock.
    clock_zone: String,
}

/// When the next fault strikes.
#[derive(Clone, Copy)]
enum Next {
    Never,
    At(Duration),
    /// From this time on, just after a claim is sent. A commit takes milliseconds, so chance would seldom hit one.
    AtClaim {
        from: Duration,
        claims_sent: u64,
    },
}

/// The rest of a fault that has begun.
enum Later {
    Mend(NodeId),
    Resume(NodeId),
    Calm,
    Cut(Cut),
    /// Puts this disk in place of the node's.
    SwapDisk(NodeId, SimDisk),
    Disaster(Act),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Damage {
    /// An old or empty disk. It is over once the node is whole again.
    Loss,
    /// A flipped bit may lie unnoticed for any time.
    Rot,
}

impl Nemesis {
    pub fn new(world: &mut World) -> Self {
        let mut nemesis = Self {
            operator: Operator::new(&mut world.random),
            custody: Default::default(),
            bucket: Default::default(),
            at_risk: Default::default(),
            rescuer: Rescuer::new(world),
            timeteller: Default::default(),
            mint_resumer: Default::default(),
            is_disaster_due: world.setup.disaster.is_some(),
            disaster: None,
            outcast: None,
            strikes: 0,
            mix: Fault::mix(&world.setup, &mut world.random),
            targets: [(Role::Sequencer, 5), (Role::Store, 4), (Role::Signer, 2), (Role::Gateway, 1)]
                .map(|(role, weight)| (role, weight * world.random.pick(&[1, 1, 6]))),
            last_victim: None,
            next: Next::At(world.random.millis(100, 1000)),
            later: BTreeMap::new(),
            planned: 0,
            damaged: BTreeMap::new(),
            clock_zone: any_zone(world),
        };
        if let Some(kind) = world.setup.disaster {
            let at = Duration::from_millis(world.random.u64(500..5000));
            nemesis.plan(at, Later::Disaster(Act::Begin(kind)));
        }
        nemesis
    }

    /// Does whatever is due.
    pub fn poll(&mut self, world: &mut World) {
        let now = world.now();
        self.operator.poll(world);
        self.custody.poll(world);
        self.at_risk.poll(!matches!(self.next, Next::Never), world);
        self.bucket.poll(!matches!(self.next, Next::Never), world);
        self.timeteller.poll(world);
        self.mint_resumer.poll(world);
        self.rescuer.poll(matches!(self.next, Next::Never), self.outcast.as_deref(), world);
        while let Some(due) = self.later.first_entry().filter(|due| due.key().0 <= now) {
            let later = due.remove();
            self.resume(later, world);
        }
        match self.next {
            _ if self.disaster.as_ref().is_some_and(|course| course.is_alone) => {}
            Next::At(at) if at <= now => {
                let fault = world.random.weighted(&self.mix);
                if self.strike(fault, world).is_some() {
                    self.strikes += 1;
                    world.coverage.hit(&format!("fault: {fault:?}"));
                }
                // A procedure is over in a few tenths of a second, unless a fault comes in time.
                let gap_max = if matches!(fault, Fault::Operate | Fault::Custody) {
                    Duration::from_millis(400)
                } else {
                    world.setup.fault_gap_max
                };
                let from = now + world.random.span(gap_max / 16, gap_max);
                self.next = if world.random.bool() { Next::At(from) } else { Next::AtClaim { from, claims_sent: 0 } };
            }
            Next::AtClaim { from, .. } if now < from => {
                self.next = Next::AtClaim { from, claims_sent: world.observer.claims_sent };
            }
            Next::AtClaim { from, claims_sent }
                if world.observer.claims_sent > claims_sent || now > from + world.setup.fault_gap_max =>
            {
                self.next = Next::At(now + world.random.millis(0, 20));
            }
            _ => {}
        }
    }

    fn plan(&mut self, at: Duration, later: Later) {
        self.planned += 1;
        self.later.insert((at, self.planned), later);
    }

    fn resume(&mut self, later: Later, world: &mut World) {
        match later {
            Later::Mend(id) => mend(id, world),
            Later::Resume(id) => world.resume(id),
            Later::Calm => world.network.weather = world.setup.inside,
            Later::Cut(cut) => world.network.cuts.push(cut),
            Later::SwapDisk(id, disk) => {
                if self.damage(id, Damage::Loss, world).is_some() {
                    world.swap_disk(id, disk);
                }
            }
            Later::Disaster(act) => self.act(act, world),
        }
    }

    /// Notes damage to a node's disk, or returns `None` if that would be more than the bank claims to survive.
    fn damage(&mut self, id: NodeId, damage: Damage, world: &World) -> Option<()> {
        self.forget_repaired(world);
        let member = &world.nodes[&id].member;
        let clashes = |other: &NodeId| {
            let other = &world.nodes[other].member;
            other.role == member.role
                && if member.role == Role::Store { other.zone != member.zone } else { other.id != id }
        };
        let refilling = world.ids(|other| other.role == Role::Store && world.observer.is_harmed(other.id));
        let is_busy = self.disaster.is_some() || self.rescuer.unfinished().is_some();
        if self.damaged.keys().chain(&refilling).any(clashes) || is_busy {
            return None;
        }
        let known = self.damaged.entry(id).or_insert(damage);
        if damage == Damage::Rot {
            *known = damage;
        }
        Some(())
    }

    fn forget_repaired(&mut self, world: &World) {
        self.damaged
            .retain(|id, damage| !world.nodes[id].retired && (*damage == Damage::Rot || !world.observer.is_whole(*id)));
    }

    /// Ends every fault and starts no more.
    pub fn heal(&mut self, world: &mut World) {
        tracing::info!("all faults end at {:?}", world.now());
        (self.next, self.outcast) = (Next::Never, None);
        self.later.clear();
        world.network.cuts.clear();
        world.network.isolated.clear();
        world.network.weather = world.setup.inside.calm();
        world.outside = world.setup.outside.calm();
        for id in world.ids(|_| true) {
            mend(id, world);
            world.resume(id);
            world.revive(id);
        }
    }

    /// Chooses the zone that the others must do without. Rot is not repaired until it is found, so it decides.
    pub fn choose_outcast(&self, world: &mut World) -> Option<String> {
        let rotten = self.damaged.iter().filter(|(id, damage)| **damage == Damage::Rot && !world.nodes[id].retired);
        let mut zones: Vec<_> = rotten.map(|(id, _)| world.nodes[id].member.zone.clone()).collect();
        zones.dedup();
        match zones.len() {
            0 => Some(any_zone(world)),
            1 => zones.pop(),
            _ => None,
        }
    }

    /// Whether the bank claims to work without this zone. It does not while a node elsewhere is recovering from a lost
    /// disk, nor while a sequencer that lost power waits to hear from both of its peers.
    pub fn can_spare(&mut self, zone: &str, world: &World) -> bool {
        self.forget_repaired(world);
        let is_sound = |id: &NodeId| match world.nodes[id].member.role {
            Role::Sequencer => world.observer.is_whole(*id),
            _ => !self.damaged.contains_key(id) && !world.observer.is_harmed(*id),
        };
        self.rescuer.unfinished().is_none()
            && world.ids(|member| member.zone != zone).iter().all(is_sound)
            && !world.lists_replaced_voter_outside(zone)
    }

    /// Takes a zone away until the next [`Nemesis::heal`], and kills a process elsewhere for good measure.
    pub fn cast_out(&mut self, zone: &str, world: &mut World) {
        tracing::info!("{zone} is lost at {:?}", world.now());
        self.outcast = Some(zone.to_owned());
        let (inside, until) = (world.ids(|member| member.zone == zone), world.now() + INDEFINITELY);
        let rest = world.ids(|member| member.zone != zone);
        if world.random.bool() {
            world.network.isolated.extend(inside);
        } else {
            for id in inside {
                world.end(id, Death::PowerLoss);
                world.node(id).down_until = until;
            }
        }
        let sequencers = world.ids(|member| member.zone != zone && member.role == Role::Sequencer);
        let victims = if world.random.bool() { sequencers } else { rest };
        let victim = world.random.pick(&victims);
        if world.nodes[&victim].member.role == Role::Sequencer && world.random.percent(30) {
            // It can hear from only one peer, so the bank stays down until an operator recovers it.
            world.end(victim, Death::PowerLoss);
            world.coverage.hit("run: a reboot while a zone was lost");
        } else {
            world.end(victim, Death::Kill);
        }
    }

    /// Whether the bank claims to survive the lost zone and any one more machine, once its voters have changed.
    pub fn has_spares_left(&self, world: &World) -> bool {
        let Some(outcast) = self.outcast.as_ref().filter(|_| world.setup.disaster.is_none()) else { return false };
        let is_left = |it: &&Member| it.zone != *outcast && !world.nodes[&it.id].retired;
        let left = Vec::from_iter(world.log().view().members_with(Role::Sequencer).filter(is_left));
        let has_two = |one: &&Member| left.iter().filter(|other| other.zone == one.zone).count() > 1;
        // A sequencer that the operator has started there since is in reach, and rightly takes the zone's vote.
        let is_away = |id: &NodeId| world.network.isolated.contains(id) || world.nodes[id].running.is_none();
        let is_zone_away = world.ids(|it| it.role == Role::Sequencer && it.zone == *outcast).iter().all(is_away);
        world.setup.has_spares() && is_zone_away && left.iter().all(has_two)
    }

    /// The four voters outside the lost zone, once they have settled and none of them is recovering.
    pub fn four_voters(&self, world: &World) -> Option<Vec<NodeId>> {
        let is_left = |id: &NodeId| Some(&world.nodes[id].member.zone) != self.outcast.as_ref();
        // A change takes effect at each node when it hears of the commit.
        let voters = world.log().settled_voters()?;
        let knows =
            |id: &NodeId| world.observer.voters.report(*id).is_some_and(|it| it.voters == voters && it.majority == 3);
        let is_fit = |id: &NodeId| knows(id) && world.observer.is_whole(*id) && world.is_ready(*id);
        let left = Vec::from_iter(voters.iter().copied().filter(is_left));
        let is_calm = !self.operator.is_changing_nodes() && self.rescuer.unfinished().is_none();
        (is_calm && left.len() == 4 && left.iter().all(is_fit)).then_some(left)
    }

    /// Cuts the leader off from the sequencers of one other zone, if the bank could do without the leader's zone.
    /// Returns the leader's zone.
    pub fn spoil_leaders_link(&mut self, until: Duration, world: &mut World) -> Option<String> {
        let leader = world.nodes[&world.observer.leader()?].member.clone();
        let (far, is_calm) = (any_zone(world), !self.operator.is_changing_nodes());
        let is_fit = |id: &NodeId| world.observer.is_whole(*id) && world.is_ready(*id);
        let is_whole = world.log().settled_voters().is_some_and(|it| it.len() == 3 && it.iter().all(is_fit));
        if far == leader.zone || !is_calm || !is_whole || !self.can_spare(&leader.zone, world) {
            return None;
        }
        world.coverage.hit("run: the leader's link to a zone is bad");
        let unreached = world.ids(|member| member.role == Role::Sequencer && member.zone == far);
        strike::cut_both_ways(vec![leader.id], unreached, until, world);
        Some(leader.zone)
    }

    /// One of these dies until the next [`Nemesis::heal`], reboots, or comes back with an empty disk.
    pub fn strike_one_more(&mut self, voters: &[NodeId], world: &mut World) {
        let leader = world.observer.leader().filter(|leader| voters.contains(leader) && world.random.bool());
        let victim = leader.unwrap_or_else(|| world.random.pick(voters));
        tracing::info!("node {victim} is lost too at {:?}", world.now());
        world.coverage.hit("run: a zone and one more voter are lost");
        match world.random.u8(..4) {
            0 => world.end(victim, Death::PowerLoss),
            1 => self.lose_disk(victim, world.empty_disk(), world),
            _ => {
                world.end(victim, Death::PowerLoss);
                world.node(victim).down_until = world.now() + INDEFINITELY;
            }
        }
    }
}

/// Puts a node's disk space, speed and clocks right.
fn mend(id: NodeId, world: &mut World) {
    let (now, error_millis) = (world.now(), world.healthy_clock_error());
    let sync_delay = world.setup.sync_delay(&world.nodes[&id].member.zone);
    let node = world.node(id);
    node.speed.sync_delay = sync_delay;
    node.disk.set_capacity(None);
    node.is_full = false;
    if !node.disk.has_failed() {
        node.disk.fail_after(u64::MAX);
        node.memory.fail_after(u64::MAX);
        node.doom = None;
    }
    node.sluggish = Duration::ZERO;
    node.clock.error_millis = error_millis;
    node.clock.set_rate(100, now);
    world.prod(id);
}

fn any_zone(world: &mut World) -> String {
    let members = &world.genesis.members;
    members[world.random.usize(..members.len())].zone.clone()
}
