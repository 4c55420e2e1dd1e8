//! One replica of one shard, as a machine: a Raft group on top of the stores' engine.

use super::group::Group;
use super::leader::{Leader, Voting};
use super::log::Ring;
use super::state::{State, Step};
use super::wire::{self, Note, Opened};
use crate::bench::plan::{replica, shard_of};
use raft::eraftpb::{Entry, HardState};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use tallow_disk::OsDisk;
use tallow_protocol::message::read::{Read, ReadReply};
use tallow_protocol::{Event, Machine, Metrics, NodeId, Peer, Pool, View};
use tallow_runs::{ColdAnswer, ColdRead, Engine, Probe};

/// The same as a store's.
const CHECKPOINT_PERIOD: Duration = Duration::from_secs(10);
const HELLO_PERIOD: Duration = Duration::from_millis(250);

pub type Context = tallow_protocol::Context<Job>;

pub enum Job {
    Write { ring: Ring, batch: u64, promises: HardState, entries: Vec<Entry> },
    LookUp { term: u64, voting: Voting, reads: Vec<(u16, ColdRead)> },
    Read { from: Peer, id: u64, probes: Vec<Probe> },
    Engine(Box<tallow_runs::Task>),
}

pub enum Done {
    Written { ring: Ring, batch: u64 },
    LookedUp { term: u64, voting: Voting, answers: Vec<(u16, ColdAnswer)> },
    Read { from: Peer, id: u64, answers: Vec<Result<tallow_protocol::message::read::Answer, Box<ColdAnswer>>> },
    Engine(Box<tallow_runs::Done>),
}

impl tallow_protocol::Job for Job {
    type Done = Done;

    fn pool(&self) -> Pool {
        if let Self::Engine(task) = self { task.pool() } else { Pool::Disk }
    }

    fn run(self) -> Done {
        match self {
            Self::Write { mut ring, batch, promises, entries } => {
                ring.write(&promises, &entries).unwrap();
                Done::Written { ring, batch }
            }
            Self::LookUp { term, voting, reads } => {
                let answers = reads.into_iter().map(|(payment, read)| (payment, read.run())).collect();
                Done::LookedUp { term, voting, answers }
            }
            Self::Read { from, id, probes } => {
                let run = |probe| match probe {
                    Probe::Ready(answer) => Ok(answer),
                    Probe::Cold(read) => Err(Box::new(read.run())),
                };
                Done::Read { from, id, answers: probes.into_iter().map(run).collect() }
            }
            Self::Engine(task) => Done::Engine(Box::new(task.run())),
        }
    }
}

pub struct Shard {
    index: usize,
    group: Group,
    state: State,
    /// Present once an entry of its own term has been applied.
    leader: Option<Leader>,
    applied: u64,
    checkpoint_at: Duration,
    peers: Vec<NodeId>,
    hello_at: Duration,
}

impl Shard {
    pub fn create(id: NodeId, view: &View, dir: &Path) -> anyhow::Result<Self> {
        let index = shard_of(id);
        let mut engine = Engine::open(Arc::new(OsDisk::new(dir.join("runs"))?), Default::default())?;
        engine.set_stages(view.stages(|_| true));
        engine.retain(view.placement.owned_by(id).stretches());
        // A lost zone's shards go to both of the others.
        let ranks = [0, 1, 2].map(|rank| replica(index, (index + rank * (1 + index / 3 % 2)) % 3));
        let group = Group::new(id, ranks, Ring::create(&OsDisk::new(dir.join("raft"))?)?);
        Ok(Self {
            index,
            group,
            state: State::new(engine),
            leader: None,
            applied: 0,
            checkpoint_at: CHECKPOINT_PERIOD,
            peers: ranks.into_iter().filter(|&peer| peer != id).collect(),
            hello_at: Duration::ZERO,
        })
    }

    fn handle_note(&mut self, from: Peer, note: Note, cx: &mut Context) {
        let Some(leader) = &mut self.leader else { return };
        match note {
            Note::Work(work) => leader.handle_work(from, work, &mut self.state, cx),
            Note::Inquire(batches) => leader.handle_inquiry(from, batches, &self.state),
            Note::Results(results) => leader.handle_votes(shard_of(from.node), results.votes, &self.state),
            Note::Hello => {}
            Note::WhoLeads => cx.reply(from, Note::Leads { term: leader.term }),
            Note::Read(Read { id, lookups, .. }) => {
                let probes = lookups.iter().map(|lookup| self.state.engine.lookup(lookup)).collect();
                cx.spawn(Job::Read { from, id, probes });
            }
            Note::Leads { .. } | Note::ReadReply(_) => unreachable!("these are for coordinators"),
        }
    }

    fn handle_done(&mut self, done: Done, cx: &mut Context) {
        match done {
            Done::Written { ring, batch } => self.group.handle_written(ring, batch, cx),
            Done::LookedUp { term, voting, answers } => {
                if let Some(leader) = self.leader.as_mut().filter(|leader| leader.term == term) {
                    leader.handle_looked_up(voting, answers, &mut self.state);
                }
            }
            Done::Read { from, id, answers } => {
                let answers = answers.into_iter().map(|it| it.unwrap_or_else(|it| self.state.engine.finish_read(*it)));
                let (queue_delay_micros, answers) = (0, answers.collect());
                let reply = ReadReply {
                    id,
                    mark: Default::default(),
                    position_after: 0,
                    queue_delay_micros,
                    held: Default::default(),
                    answers,
                };
                cx.reply(from, Note::ReadReply(reply));
            }
            Done::Engine(done) => self.state.engine.finish(*done).unwrap(),
        }
    }

    fn apply(&mut self, now: Duration) {
        while let Some(entry) = self.group.committed.pop_front_if(|_| !self.state.engine.is_backlogged()) {
            self.applied = entry.index;
            if entry.data.is_empty() {
                if self.group.elected() == Some(entry.term) {
                    self.leader = Some(Leader::new(entry.term, &self.state));
                }
                continue;
            }
            for step in borsh::from_slice::<Vec<Step>>(&entry.data).unwrap() {
                match &mut self.leader {
                    Some(leader) => leader.apply(step, &mut self.state),
                    None => self.state.apply(step, |_| {}),
                }
            }
            if self.state.engine.wants_checkpoint() || now >= self.checkpoint_at {
                self.checkpoint_at = now + CHECKPOINT_PERIOD;
                self.state.engine.checkpoint(self.applied.to_le_bytes().into());
            }
        }
    }

    fn check_leadership(&mut self) {
        self.leader.take_if(|leader| self.group.elected() != Some(leader.term));
    }
}

impl Machine for Shard {
    type Job = Job;

    fn handle(&mut self, event: Event<Done>, cx: &mut Context) {
        match event {
            Event::Message(from, message) => match wire::open(message) {
                Opened::Raft(message) => self.group.step(message),
                Opened::Note(note) => self.handle_note(from, note, cx),
            },
            Event::Unreachable(peer) => {
                self.group.suspect(peer.node);
                self.leader.iter_mut().for_each(|leader| leader.suspect(peer.node));
            }
            Event::Done(done) => self.handle_done(done, cx),
            Event::Stop => {}
        }
        self.check_leadership();
    }

    fn flush(&mut self, cx: &mut Context) -> Duration {
        if let Some(leader) = self.leader.as_mut().filter(|leader| !leader.steps.is_empty() && self.group.has_room()) {
            self.group.propose(borsh::to_vec(&leader.steps).unwrap());
            leader.steps.clear();
        }
        if cx.now >= self.hello_at {
            self.hello_at = cx.now + HELLO_PERIOD;
            self.peers.iter().for_each(|&peer| cx.send(peer, Note::Hello));
        }
        let due = self.group.flush(cx);
        self.check_leadership();
        self.apply(cx.now);
        if let Some(leader) = &mut self.leader {
            leader.flush(self.index, &self.state, cx);
        }
        while let Some(task) = self.state.engine.next_task() {
            cx.spawn(Job::Engine(Box::new(task)));
        }
        due
    }

    fn is_ready(&self) -> bool {
        true
    }

    fn report(&self, metrics: &mut Metrics) {
        metrics.counter("store_records_applied", "Records written.", self.state.records);
        metrics.counter("prepared", "Batches that hold locks.", self.state.prepared.len() as u64);
        let recovered = self.leader.as_ref().map_or(0, |leader| leader.recovered);
        metrics.counter("recovered", "Batches decided without their coordinator.", recovered);
    }
}
