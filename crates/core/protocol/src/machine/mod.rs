//! The contract between a role's logic and whatever drives it: the server or the simulator.
//!
//! A driver repeats one turn: set the clocks in the [`Context`], call [`Machine::handle`] for each event that is
//! waiting, call [`Machine::flush`] once, then carry out what the context has collected. Batches form by
//! themselves, from whatever arrived during the last turn.
//!
//! Messages may be lost, repeated, delayed and reordered, and may have been meant for an earlier life of the
//! node. Only the sender's identity can be trusted. Jobs run at the same time and finish in any order.

pub(crate) mod clock;
pub(crate) mod metrics;
pub(crate) mod trace;

use crate::{Access, Member, Message, Metrics, NodeId, Peer, Stoppage, Uptime};
use std::time::Duration;

/// The logic of one node. It must be a pure function of what it is handed.
pub trait Machine {
    /// Slow work that it hands to other threads.
    type Job: Job;

    /// Takes in one event.
    fn handle(&mut self, event: Event<<Self::Job as Job>::Done>, cx: &mut Context<Self::Job>);

    /// Ends a turn: sends what has been batched and acts on timeouts. The first turn has no events.
    ///
    /// Returns the time, on the scale of [`Context::now`], by which it needs another turn.
    fn flush(&mut self, cx: &mut Context<Self::Job>) -> Duration;

    /// Whether the node can do its job right now.
    fn is_ready(&self) -> bool;

    /// What stops payments through this node even if it is ready.
    fn stoppage(&self) -> Option<Stoppage> {
        None
    }

    /// Adds its counters and gauges.
    fn report(&self, metrics: &mut Metrics);
}

/// Something that happened to a node.
#[derive(Debug)]
pub enum Event<Done> {
    /// A message arrived, and its sender's role [may send it](Message::is_allowed).
    Message(Peer, Message),
    /// The connection to a peer broke or could not be made. This is a hint, which may be missing or stale.
    Unreachable(Peer),
    /// A job finished.
    Done(Done),
    /// The operator wants the node to stop. It hands over its work, then calls [`Context::halt`].
    Stop,
}

/// Work that blocks or computes for too long to be done in a turn.
pub trait Job: Send + 'static {
    /// Its result.
    type Done: Send + 'static;

    /// Which threads should run it.
    fn pool(&self) -> Pool;

    /// About how long it takes on an ordinary machine, if that follows from its size. The simulator charges this.
    fn cost(&self) -> Option<Duration> {
        None
    }

    /// Does the work.
    fn run(self) -> Self::Done;
}

/// A set of threads with a first-in, first-out queue. A machine bounds how many jobs it has queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// Computation, with a thread for each core that the node may use.
    Compute,
    /// Disk operations that a request is waiting for, with enough threads to keep a device busy.
    Disk,
    /// Long work that nothing urgent waits for, at low priority.
    Background,
    /// Calls to an object store. One that hangs must hold no thread that the node's own disk needs.
    Remote,
    /// Scrubs and a recovery's copies, at low priority. They wait for disks side by side, and must not queue behind long work.
    Transfer,
    /// Short steps of a copy, which would fill every core. They use only cores that nothing else wants, unless there are none.
    Idle,
}

/// The job of a machine that has none.
#[derive(Debug)]
pub enum NoJob {}

impl Job for NoJob {
    type Done = Self;

    fn pool(&self) -> Pool {
        match *self {}
    }

    fn run(self) -> Self {
        self
    }
}

/// Why a machine ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Halt {
    /// It was asked to stop, or has done what it was started for.
    Finished,
    /// It cannot go on safely, for example because its disk is full.
    Failed(String),
}

/// A machine's whole world: clocks and randomness in, messages and jobs out.
#[derive(Debug)]
pub struct Context<J> {
    /// Time since the driver started. It never goes back.
    pub now: Duration,
    /// Time since 1970 by this machine's clock, which may be wrong.
    pub wall_clock: Duration,
    /// Time since this machine booted.
    pub uptime: Uptime,
    /// Seeded afresh at each start. It is not fit for secrets.
    pub random: fastrand::Rng,
    /// Messages for the driver to send.
    pub messages: Vec<(Peer, Message)>,
    /// Jobs for the driver to run.
    pub jobs: Vec<J>,
    /// A new list of members, from which the driver learns addresses.
    pub members: Option<Vec<Member>>,
    /// Whose certificates count, by the newest committed view. The driver merges it with what it knows.
    pub access: Option<Access>,
    /// The latest upgrade, by the newest committed view.
    pub switch: Option<crate::Switch>,
    /// From a sequencer, the lowest id of the unlisted nodes that [may testify](crate::may_testify) from now on.
    pub first_newcomer: Option<NodeId>,
    /// Set once the machine has ended. The driver sends the last messages and gives it no more turns.
    pub halted: Option<Halt>,
}

impl<J> Context<J> {
    /// A context with its clocks at zero.
    pub fn new(seed: u64) -> Self {
        Self {
            now: Duration::ZERO,
            wall_clock: Duration::ZERO,
            uptime: Uptime::default(),
            random: fastrand::Rng::with_seed(seed),
            messages: Vec::new(),
            jobs: Vec::new(),
            members: None,
            access: None,
            switch: None,
            first_newcomer: None,
            halted: None,
        }
    }

    /// Sends a message to a node.
    pub fn send(&mut self, to: NodeId, message: impl Into<Message>) {
        self.reply(Peer::dialled(to), message);
    }

    /// Sends a message back the way that another came.
    pub fn reply(&mut self, to: Peer, message: impl Into<Message>) {
        self.messages.push((to, message.into()));
    }

    /// Starts a job. Its result comes back as [`Event::Done`].
    pub fn spawn(&mut self, job: J) {
        self.jobs.push(job);
    }

    /// Ends the machine. The first reason stands.
    pub fn halt(&mut self, reason: Halt) {
        self.halted.get_or_insert(reason);
    }
}
