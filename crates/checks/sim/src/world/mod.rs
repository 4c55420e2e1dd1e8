//! The nodes of a bank and all that lies between them, advanced one event at a time.

mod archive;
mod at_risk;
mod capacity;
mod disks;
mod folders;
mod image;
mod lives;
mod network;
mod node;
mod process;
mod public;
mod reach;
mod roles;
mod tape;

pub(crate) use capacity::Speed;
pub(crate) use disks::Backup;
use image::Image;
pub(crate) use network::Cut;
pub(crate) use node::{Death, true_wall_clock};
pub(crate) use process::{Conclusion, Input};
pub use public::{Call, CallId, ClientEvent};
pub(crate) use reach::SLUGGISH_WELL_MAX;

use crate::observer::{Observer, Voters};
use crate::{Breach, Coverage, Dice, Setup, Violation, Weather};
use fastrand::Rng;
use network::{Network, Packet};
use node::{Node, Running};
use process::Spawned;
use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};
use std::time::Duration;
use tallow_protocol::{Halt, Map, Member, NodeId, Pool, View};

/// As in the server, a machine gets a turn at least this often.
const SLEEP_MAX: Duration = Duration::from_secs(60);
/// A turn takes some time, even if the machine wants the next at once.
const TURN_TIME: Duration = Duration::from_micros(50);

/// A simulated bank.
pub struct World {
    /// What was fixed before the run.
    pub setup: Setup,
    /// The source of every choice.
    pub random: Rng,
    /// The links between clients and gateways, as they are now.
    pub outside: Weather,
    /// The paths taken so far.
    pub coverage: Coverage,
    /// How many disasters and recoveries there have been. After each, a thief would try its spent coins again.
    pub setbacks: u32,
    pub(crate) genesis: View,
    pub(crate) nodes: BTreeMap<NodeId, Node>,
    pub(crate) network: Network,
    pub(crate) observer: Observer,
    pub(crate) archive: Option<archive::Archived>,
    /// How many coin seeds a signer is given when it starts.
    pub(crate) seeds: u64,
    /// The index of the treasury's present key.
    pub(crate) treasury: u64,
    /// What the operator's procedures came to, until that is collected.
    pub(crate) conclusions: BTreeMap<NodeId, Conclusion>,
    /// Whether a process has been resumed from an image, and so may write a term that its original also wrote.
    pub(crate) has_resumed_process: bool,
    pub(crate) violation: Option<Violation>,
    pub(crate) fingerprint: u64,
    now: Duration,
    /// By time, then by the order in which they were scheduled.
    agenda: BTreeMap<(Duration, u64), Box<Action>>,
    scheduled: u64,
    /// The gateway of each call that has not ended.
    calls: Map<CallId, NodeId>,
    calls_made: u64,
}

pub(crate) enum Action {
    Start(NodeId),
    Deliver(Packet),
    Give(NodeId, Input),
    /// Something for one life of a node.
    Work(NodeId, u32, Work),
    Client(ClientEvent),
}

pub(crate) enum Work {
    Turn,
    /// A job takes effect at one instant, some time after it began and some time before it is done.
    RunJob(Spawned),
    FinishJob(Spawned),
    /// The process replaces its program, which to the bank is a kill and a start.
    Switch,
}

impl World {
    pub(crate) fn new(setup: Setup) -> Self {
        let genesis = setup.genesis();
        let mut world = Self {
            random: Rng::with_seed(setup.seed),
            outside: setup.outside,
            coverage: Coverage::default(),
            setbacks: 0,
            nodes: BTreeMap::new(),
            network: Network::new(setup.inside, setup.distances),
            observer: Observer::new(genesis.clone(), &setup),
            archive: (setup.has_archive || setup.disaster == Some(crate::Disaster::RegionLost)).then(Default::default),
            seeds: 2,
            treasury: 0,
            conclusions: BTreeMap::new(),
            has_resumed_process: false,
            violation: None,
            fingerprint: 0,
            now: Duration::ZERO,
            agenda: BTreeMap::new(),
            scheduled: 0,
            calls: Map::default(),
            calls_made: 0,
            genesis,
            setup,
        };
        let members = world.genesis.members.clone();
        for member in &members {
            world.add_node(member.clone(), members.clone());
            world.create(member.id);
        }
        world
    }

    /// Ends the run with this violation, unless there has been an earlier one.
    pub fn fail(&mut self, violation: Violation) {
        self.violation.get_or_insert(violation);
    }

    /// The nodes in service that match. A twin is not in service.
    pub(crate) fn ids(&self, wanted: impl Fn(&Member) -> bool) -> Vec<NodeId> {
        let serving = self.nodes.iter().filter(|(id, node)| **id == node.member.id && !node.retired);
        serving.filter(|(_, node)| wanted(&node.member)).map(|(id, _)| *id).collect()
    }

    pub(crate) fn node(&mut self, id: NodeId) -> &mut Node {
        self.nodes.get_mut(&id).expect("nodes are never forgotten")
    }

    /// Carries out the next event, and returns it if it is for the clients.
    pub(crate) fn step(&mut self) -> Option<ClientEvent> {
        let Some(((at, _), action)) = self.agenda.pop_first() else {
            self.fail(Breach::Stuck.because("nothing is left to happen"));
            return None;
        };
        self.now = at;
        self.set_archives_clock();
        let _span = self.span();
        match *action {
            Action::Start(id) => self.start(id),
            Action::Deliver(packet) => self.deliver(packet),
            Action::Give(id, input) => self.give(id, input),
            Action::Work(id, life, work) if life == self.nodes[&id].life => self.work(id, work),
            Action::Work(..) => {}
            Action::Client(event) => return self.reach_client(event),
        }
        None
    }

    /// Stamps the trace with the simulated time, until the result is dropped.
    pub(crate) fn span(&self) -> tracing::span::EnteredSpan {
        tracing::info_span!("at", s = %format_args!("{:.6}", self.now.as_secs_f64())).entered()
    }

    fn schedule(&mut self, at: Duration, action: Action) {
        self.scheduled += 1;
        self.agenda.insert((at, self.scheduled), Box::new(action));
    }

    fn schedule_work(&mut self, at: Duration, id: NodeId, work: Work) {
        self.schedule(at, Action::Work(id, self.nodes[&id].life, work));
    }

    fn mix(&mut self, value: impl Hash) {
        self.fingerprint = foldhash::fast::FixedState::default().hash_one((self.fingerprint, self.now, value));
    }

    fn running(&mut self, id: NodeId) -> Option<&mut Running> {
        self.node(id).running.as_mut()
    }

    /// Queues an input for the node's next turn, if the node is up.
    pub(crate) fn give(&mut self, id: NodeId, input: Input) {
        let Node { running: Some(running), speed, .. } = self.node(id) else { return };
        if let Input::Call(..) = input {
            running.inbox_time += speed.call_time();
        }
        running.inbox.push(input);
        let at = self.now + self.random.span(Duration::ZERO, self.setup.turn_delay_max);
        self.request_turn(id, at);
    }

    /// Gives the node a turn now, so that it sets its timer again after its clock has changed.
    pub(crate) fn prod(&mut self, id: NodeId) {
        self.request_turn(id, self.now);
    }

    fn request_turn(&mut self, id: NodeId, at: Duration) {
        let Some(running) = self.running(id) else { return };
        let at = at.max(running.busy_until);
        if at < running.turn_at {
            running.turn_at = at;
            self.schedule_work(at, id, Work::Turn);
        }
    }

    fn work(&mut self, id: NodeId, work: Work) {
        let (now, life) = (self.now, self.nodes[&id].life);
        let Node { running: Some(running), disk, .. } = self.node(id) else { return };
        if let Some(held) = &mut running.paused {
            return held.push(Action::Work(id, life, work));
        }
        let _span = tracing::info_span!("node", id = id.0).entered();
        match work {
            Work::Turn if running.turn_at <= now => self.turn(id),
            Work::Turn => {}
            Work::Switch => self.end(id, Death::Kill),
            Work::RunJob(job) => {
                let (written_before, syncs_before) = (disk.bytes_written(), disk.syncs());
                running.process.run_job(job.id);
                let (written, syncs) = (disk.bytes_written() - written_before, disk.syncs() - syncs_before);
                if !self.meets_doom(id) {
                    let at = now + self.half_job_time(id, job) + self.write_time(id, written, syncs);
                    self.schedule_work(at, id, Work::FinishJob(job));
                }
            }
            Work::FinishJob(job) => {
                running.pools[job.pool as usize].idle += 1;
                self.give(id, Input::Done(job.id));
                self.start_jobs(id, job.pool);
            }
        }
    }

    fn turn(&mut self, id: NodeId) {
        let now = self.now;
        let generation = self.observer.voters.lineages.get(&id).map(|lineage| lineage.generation).unwrap_or_default();
        let Node { running: Some(running), clock, .. } = self.node(id) else { return };
        let own_time = clock.steady(now) - running.started_at + running.age_at_start;
        running.turn_at = Duration::MAX;
        running.busy_until = now + std::mem::take(&mut running.inbox_time);
        let mut met = Vec::new();
        for input in &running.inbox {
            if let Input::Message(from, message) = input {
                met.extend(Voters::marks_in(message, generation).into_iter().map(|mark| (from.node, mark)));
            }
        }
        let turn =
            running.process.turn(own_time, clock.wall(now), clock.uptime(now), std::mem::take(&mut running.inbox));
        let sleep = clock.true_span(turn.due.saturating_sub(own_time).clamp(TURN_TIME, SLEEP_MAX));
        if let Some(members) = turn.members {
            running.directory = members;
        }
        running.first_newcomer = turn.first_newcomer.or(running.first_newcomer);
        if let Some(access) = &turn.access {
            self.node(id).access.merge(access);
        }
        if turn.switch.is_some_and(|switch| switch.merge_into(&mut self.node(id).switch)) {
            self.coverage.hit("world: a node switches its program");
            let at = now + self.random.millis(0, 300);
            self.schedule_work(at, id, Work::Switch);
        }
        if self.meets_doom(id) {
            return;
        }
        turn.jobs.iter().for_each(|&job| self.queue_job(id, job));
        turn.tail.iter().for_each(|(after, entries)| self.observer.tree.offer(id, *after, entries, now));
        turn.messages.iter().for_each(|(to, message)| self.send(id, *to, message));
        met.into_iter().for_each(|(from, mark)| self.observer.voters.meet(id, from, mark, turn.first_hash, now));
        turn.responses.into_iter().for_each(|(call, response)| self.respond(call, response));
        match turn.halted {
            None => self.request_turn(id, now + sleep),
            Some(Halt::Finished) => self.end(id, Death::Kill),
            Some(Halt::Failed(reason)) => self.give_up(id, &reason),
        }
    }

    fn queue_job(&mut self, id: NodeId, job: Spawned) {
        self.running(id).into_iter().for_each(|running| running.pools[job.pool as usize].queue.push_back(job));
        self.start_jobs(id, job.pool);
    }

    fn start_jobs(&mut self, id: NodeId, pool: Pool) {
        let Some(threads) = self.running(id).map(|running| &mut running.pools[pool as usize]) else { return };
        if let Some(job) = threads.queue.pop_front_if(|_| threads.idle > 0) {
            threads.idle -= 1;
            let at = self.now + self.half_job_time(id, job);
            self.schedule_work(at, id, Work::RunJob(job));
        }
    }
}
