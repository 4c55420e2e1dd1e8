//! One life of one machine, behind an interface that is the same for every role.

use super::Image;
use super::public::{Call, CallId};
use std::any::Any;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_admin::{Admin, Procedure};
use tallow_gateway::{Answer, Caller, Gateway, Request, Response, Ticket};
use tallow_protocol::message::peer::LogEntry;
use tallow_protocol::{Context, Event, Halt, Job, Machine, Member, Message, Metrics, Peer, Pool, Position, Uptime};
use tallow_sequencer::Sequencer;
use tallow_signer::Signer;
use tallow_store::Store;

pub(crate) type JobId = u64;

/// What the world knows of a job that a process has started.
#[derive(Clone, Copy)]
pub(crate) struct Spawned {
    pub id: JobId,
    pub pool: Pool,
    /// See [`Job::cost`].
    pub cost: Option<Duration>,
}

/// What an operator's procedure came to.
pub(crate) type Conclusion = Result<Box<dyn Any>, tallow_admin::Error>;

/// Something that waits for a node's next turn.
#[derive(Clone)]
pub(crate) enum Input {
    Message(Peer, Message),
    Unreachable(Peer),
    Done(JobId),
    Stop,
    Call(CallId, Call),
    /// The client has gone.
    HangUp(CallId),
}

/// What a turn leaves for the world to carry out.
pub(crate) struct Turn {
    pub messages: Vec<(Peer, Message)>,
    /// What a sequencer that has answered a recovery holds after its last commit, and the position of that.
    pub tail: Option<(Position, Vec<LogEntry>)>,
    /// The first position whose hash a sequencer has in memory.
    pub first_hash: Position,
    pub jobs: Vec<Spawned>,
    pub members: Option<Vec<Member>>,
    pub access: Option<tallow_protocol::Access>,
    pub switch: Option<tallow_protocol::Switch>,
    pub first_newcomer: Option<tallow_protocol::NodeId>,
    pub responses: Vec<(CallId, Response)>,
    pub halted: Option<Halt>,
    pub due: Duration,
}

pub(crate) trait Process {
    fn turn(&mut self, now: Duration, wall_clock: Duration, uptime: Uptime, inputs: Vec<Input>) -> Turn;
    /// Does a job's work, and keeps the result until [`Input::Done`].
    fn run_job(&mut self, job: JobId);
    fn is_ready(&self) -> bool;
    fn report(&self, metrics: &mut Metrics);
    fn conclude(self: Box<Self>) -> Option<Conclusion>;

    /// Its image, if it is keeping one.
    fn image(&self) -> Option<Image> {
        None
    }
}

/// What some roles have beyond [`Machine`].
pub(crate) trait Face: Machine + Sized {
    fn request(&mut self, _: &Request, _: &mut Context<Self::Job>) -> Answer {
        unreachable!("clients call only gateways")
    }

    fn cancel(&mut self, _: Ticket) {}

    fn tail(&self) -> Option<(Position, Vec<LogEntry>)> {
        None
    }

    fn first_hash(&self) -> Position {
        0
    }

    fn poll_response(&mut self) -> Option<(Ticket, Response)> {
        None
    }

    fn conclude(self) -> Option<Conclusion> {
        None
    }
}

impl Face for Signer {}
impl Face for Store {}

impl Face for Sequencer {
    fn tail(&self) -> Option<(Position, Vec<LogEntry>)> {
        Some(self.uncommitted())
    }

    fn first_hash(&self) -> Position {
        self.first_hash()
    }
}

impl Face for Gateway {
    fn request(&mut self, request: &Request, cx: &mut Context<Self::Job>) -> Answer {
        Gateway::request(self, request, cx)
    }

    fn cancel(&mut self, ticket: Ticket) {
        Gateway::cancel(self, ticket);
    }

    fn poll_response(&mut self) -> Option<(Ticket, Response)> {
        Gateway::poll_response(self)
    }
}

impl<P: Procedure<Output: 'static>> Face for Admin<P> {
    fn conclude(self) -> Option<Conclusion> {
        Some(self.finish().map(|output| Box::new(output) as Box<dyn Any>))
    }
}

pub(crate) struct Runner<M: Machine> {
    machine: M,
    cx: Context<M::Job>,
    jobs_started: JobId,
    jobs: BTreeMap<JobId, M::Job>,
    results: BTreeMap<JobId, <M::Job as Job>::Done>,
    held: BTreeMap<Ticket, CallId>,
}

impl<M: Face + 'static> Runner<M> {
    pub fn boxed(machine: M, cx: Context<M::Job>) -> Box<dyn Process> {
        let (jobs, results, held) = Default::default();
        Box::new(Self { machine, cx, jobs_started: 0, jobs, results, held })
    }

    fn take(&mut self, input: Input, responses: &mut Vec<(CallId, Response)>) {
        let event = match input {
            Input::Message(peer, message) => Event::Message(peer, message),
            Input::Unreachable(peer) => Event::Unreachable(peer),
            Input::Done(job) => Event::Done(self.results.remove(&job).expect("a job runs before it is done")),
            Input::Stop => Event::Stop,
            Input::Call(id, call) => {
                let request = Request {
                    method: if call.body.is_some() { "POST" } else { "GET" },
                    path: &call.path,
                    has_client_version: false,
                    asks_for_bank: false,
                    body: call.body.as_deref().unwrap_or_default(),
                    caller: Caller { connection: id.0, network: id.0 % 16 },
                };
                match self.machine.request(&request, &mut self.cx) {
                    Answer::Now(response) => responses.push((id, response)),
                    Answer::Later(ticket) => _ = self.held.insert(ticket, id),
                }
                return;
            }
            Input::HangUp(id) => {
                let tickets = self.held.extract_if(.., |_, call| *call == id);
                return tickets.for_each(|(ticket, _)| self.machine.cancel(ticket));
            }
        };
        self.machine.handle(event, &mut self.cx);
    }
}

impl<M: Face + 'static> Process for Runner<M> {
    fn turn(&mut self, now: Duration, wall_clock: Duration, uptime: Uptime, inputs: Vec<Input>) -> Turn {
        (self.cx.now, self.cx.wall_clock, self.cx.uptime) = (now, wall_clock, uptime);
        let mut responses = Vec::new();
        for input in inputs {
            if self.cx.halted.is_none() {
                self.take(input, &mut responses);
            }
        }
        let due = if self.cx.halted.is_none() { self.machine.flush(&mut self.cx) } else { now };
        while let Some((ticket, response)) = self.machine.poll_response() {
            responses.extend(self.held.remove(&ticket).map(|call| (call, response)));
        }
        let mut jobs = Vec::new();
        for job in self.cx.jobs.drain(..) {
            self.jobs_started += 1;
            jobs.push(Spawned { id: self.jobs_started, pool: job.pool(), cost: job.cost() });
            self.jobs.insert(self.jobs_started, job);
        }
        let messages = std::mem::take(&mut self.cx.messages);
        let is_inspected = messages.iter().any(|(_, message)| matches!(message, Message::Inspected(_)));
        Turn {
            messages,
            tail: is_inspected.then(|| self.machine.tail()).flatten(),
            first_hash: self.machine.first_hash(),
            jobs,
            members: self.cx.members.take(),
            access: self.cx.access.take(),
            switch: self.cx.switch.take(),
            first_newcomer: self.cx.first_newcomer.take(),
            responses,
            halted: self.cx.halted.clone(),
            due,
        }
    }

    fn run_job(&mut self, job: JobId) {
        self.results.insert(job, self.jobs.remove(&job).expect("a job runs once").run());
    }

    fn is_ready(&self) -> bool {
        self.machine.is_ready()
    }

    fn report(&self, metrics: &mut Metrics) {
        self.machine.report(metrics);
    }

    fn conclude(self: Box<Self>) -> Option<Conclusion> {
        self.machine.conclude()
    }
}
