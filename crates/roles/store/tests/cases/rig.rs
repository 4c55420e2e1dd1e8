//! Drives stores a millisecond at a time, with payments and checked look-ups going on.

use crate::log::{Log, RECOVERY, SEQUENCERS};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_admin::{Admin, Audit, Error, Procedure, Verdict};
use tallow_archive::{Archive, ArchiveInputCopy};
use tallow_disk::SimDisk;
use tallow_protocol::message::read::{Answer, Lookup, Read, ReadReply, Scope};
use tallow_protocol::message::recover::{
    Backfill, Delivery, FetchMergeJob, Holdings, InputCopy, Inspect, Inspected, RecordHoldings, Seal,
};
use tallow_protocol::{
    Claim, Command, Context, Entry, EpochState, Event, Halt, Job as _, Kind, Machine, Member, MergeJob, Message,
    Metrics, NodeId, Peer, Pool, Position, Role, Table, View, fixture,
};
use tallow_store::{Config, Job, Store};

const SIGNER: NodeId = NodeId(4);
pub const OPERATOR: NodeId = NodeId(1000);

struct Process {
    store: Store,
    cx: Context<Job>,
    /// With the millisecond at which each runs.
    jobs: Vec<(u64, Job)>,
    turn_at: Duration,
}

pub struct Rig {
    pub log: Log,
    /// In milliseconds.
    pub now: u64,
    pub disks: BTreeMap<NodeId, SimDisk>,
    /// Nodes that neither send nor receive.
    pub cut_off: BTreeSet<NodeId>,
    /// Pairs of a node and one that it does not hear.
    pub deaf: BTreeSet<(NodeId, NodeId)>,
    pub loss_percent: u8,
    /// How many bytes of the log or of copies a millisecond each connection carries, if that is limited.
    pub line_bytes: Option<usize>,
    /// Whether payments go on.
    pub paying: bool,
    /// Whether the stores' jobs are held back.
    pub disks_stalled: bool,
    /// How many milliseconds more than usual a job takes.
    pub job_delay: fn(Pool) -> u64,
    pub halted: BTreeMap<NodeId, Halt>,
    /// The store whose answers are known to be wrong, and go unchecked.
    pub excused: Option<NodeId>,
    pub tune: fn(&mut Config),
    /// The archive in the bundles of the stores that start from now on.
    pub archive: Option<Archive>,
    /// What the operator's command reads for a source, and how many parcels it has sent.
    pub input_copy: Option<ArchiveInputCopy>,
    pub parcels: usize,
    genesis: View,
    random: fastrand::Rng,
    processes: BTreeMap<NodeId, Process>,
    /// Messages on their way, as (arrival, from, to, message).
    network: Vec<(u64, NodeId, NodeId, Message)>,
    reads: Vec<Read>,
    replies: BTreeMap<u64, ReadReply>,
    to_operator: Vec<(NodeId, Message)>,
    keys: u64,
}

impl Rig {
    /// A running bank whose stores are nodes 10 and up.
    pub fn new(seed: u64, stores_per_zone: u16) -> Self {
        let genesis = fixture::view(stores_per_zone);
        let mut rig = Self {
            log: Log::new(genesis.clone()),
            now: 0,
            disks: BTreeMap::new(),
            cut_off: BTreeSet::new(),
            deaf: BTreeSet::new(),
            loss_percent: 0,
            line_bytes: None,
            paying: true,
            disks_stalled: false,
            job_delay: |_| 0,
            halted: BTreeMap::new(),
            excused: None,
            tune: |_| {},
            archive: None,
            input_copy: None,
            parcels: 0,
            genesis,
            random: fastrand::Rng::with_seed(seed),
            processes: BTreeMap::new(),
            network: Vec::new(),
            reads: Vec::new(),
            replies: BTreeMap::new(),
            to_operator: Vec::new(),
            keys: 0,
        };
        (10..10 + 3 * u32::from(stores_per_zone)).for_each(|id| rig.start(id));
        rig
    }

    /// Starts a store, on an empty disk if it has none.
    pub fn start(&mut self, id: u32) {
        let (id, mut cx) = (NodeId(id), Context::new(self.random.u64(..)));
        cx.now = Duration::from_millis(self.now);
        let disk = self.disks.entry(id).or_insert_with(|| SimDisk::new(self.random.u64(..)));
        let mut config = Config::tiny(id, self.genesis.clone());
        config.archive = self
            .archive
            .clone()
            .map(|archive| (archive, tallow_archive::Schedule { base_seconds: 1 << 30, scrub_seconds: 24 * 3600 }));
        (self.tune)(&mut config);
        let store = Store::open(config, disk.mount(), &mut cx).expect("the store opens");
        self.halted.remove(&id);
        self.processes.insert(id, Process { store, cx, jobs: Vec::new(), turn_at: Duration::ZERO });
    }

    /// Starts a store that is not a member yet.
    pub fn start_new(&mut self, id: u32, zone: u32) -> Member {
        self.start(id);
        let (name, zone) = (format!("store-{id}"), format!("zone-{zone}"));
        Member { id: NodeId(id), name, role: Role::Store, zone, address: format!("node-{id}.invalid:1") }
    }

    /// Cuts a store's power.
    pub fn crash(&mut self, id: u32) {
        self.disk(id).crash();
        self.processes.remove(&NodeId(id));
    }

    pub fn stop(&mut self, id: u32) {
        let process = self.processes.get_mut(&NodeId(id)).expect("it runs");
        process.store.handle(Event::Stop, &mut process.cx);
        self.run_until("the store stops", |rig| rig.halted.contains_key(&NodeId(id)));
    }

    /// Stops a store once it has applied an entry of the other side of a fork, for which no peer will vouch.
    pub fn stop_on_a_fork(&mut self, id: u32) {
        self.log.forked = Some(([NodeId(id); 2], self.log.end()));
        self.skip_seconds(0);
        let end = self.log.end();
        self.run_until("it has that entry", |rig| rig.store(id).position() >= end);
        self.stop(id);
        self.log.forked = None;
    }

    /// Lets a store hear from all but these nodes.
    pub fn deafen(&mut self, store: u32, to: &[u32]) {
        self.deaf.retain(|(node, _)| *node != NodeId(store));
        self.deaf.extend(to.iter().map(|other| (NodeId(store), NodeId(*other))));
    }

    /// Starts a store again on an empty disk, after the log has been trimmed, and runs until it has skipped ahead.
    pub fn wipe(&mut self, id: u32) {
        self.crash(id);
        self.disks.remove(&NodeId(id));
        self.log.trim_all();
        self.start(id);
        self.run_until("it skips ahead", |rig| rig.metric(id, "store_rebuilds") > 0.0);
    }

    pub fn disk(&self, id: u32) -> &SimDisk {
        &self.disks[&NodeId(id)]
    }

    pub fn store(&self, id: u32) -> &Store {
        &self.processes[&NodeId(id)].store
    }

    pub fn metric(&self, id: u32, name: &str) -> f64 {
        self.samples(id, name).next().expect("the metric exists")
    }

    /// The sum of a metric over all its labels.
    pub fn metric_sum(&self, id: u32, name: &str) -> f64 {
        self.samples(id, name).sum()
    }

    fn samples(&self, id: u32, name: &str) -> impl Iterator<Item = f64> {
        let mut metrics = Metrics::default();
        self.store(id).report(&mut metrics);
        metrics.samples.into_iter().filter(move |sample| sample.name == name).map(|sample| sample.value)
    }

    pub fn run(&mut self, millis: u64) {
        (0..millis).for_each(|_| self.step());
    }

    /// Runs until something is so, and returns how many milliseconds that took.
    pub fn run_until(&mut self, what: &str, mut done: impl FnMut(&Self) -> bool) -> u64 {
        let start = self.now;
        while !done(self) {
            assert!(self.now < start + 30_000, "it never came about that {what}");
            self.step();
        }
        self.now - start
    }

    /// Runs until a store durably holds all that it should, and has reached the present end of the log.
    pub fn run_until_whole(&mut self, id: u32) -> u64 {
        let end = self.log.end();
        self.run_until("the store is whole", |rig| {
            let status = rig.store(id).status();
            let followed = rig.log.ledger().view.placement.followed_by(NodeId(id));
            status.position >= end && status.complete == followed && rig.store(id).is_ready()
        })
    }

    /// Runs a procedure for at most so long, and then interrupts it.
    pub fn operate_for<P: Procedure>(&mut self, millis: u64, procedure: P) -> Result<P::Output, Error> {
        let mut admin = Admin::new(procedure, self.genesis.members.clone()).with_patience(Duration::from_secs(5));
        let (start, mut cx) = (self.now, Context::new(self.random.u64(..)));
        while cx.halted.is_none() && self.now < start + millis {
            cx.now = Duration::from_millis(self.now - start);
            for (from, message) in std::mem::take(&mut self.to_operator) {
                admin.handle(Event::Message(Peer::dialled(from), message), &mut cx);
            }
            admin.flush(&mut cx);
            cx.messages.drain(..).for_each(|(to, message)| self.send(OPERATOR, to.node, message));
            self.step();
        }
        admin.finish()
    }

    pub fn operate<P: Procedure>(&mut self, procedure: P) -> Result<P::Output, Error> {
        self.operate_for(60_000, procedure)
    }

    #[track_caller]
    pub fn assert_audit_passes(&mut self) {
        let report = self.operate(Audit::new()).expect("an audit yields a report");
        assert_eq!(report.verdict, Verdict::Pass, "{report}");
    }

    /// Commits one payment in the active epoch, and returns the look-up of its input.
    pub fn pay(&mut self) -> Lookup {
        self.pay_together(1)[0]
    }

    /// Commits so many payments in one entry.
    pub fn pay_together(&mut self, count: usize) -> Vec<Lookup> {
        let (lookups, claims) = (0..count).map(|_| self.new_payment()).unzip();
        self.log.append(Entry::Claims(claims));
        lookups
    }

    fn new_payment(&mut self) -> (Lookup, Claim) {
        let epoch = self.log.ledger().view.active_epoch().number;
        let funded = self.log.ledger().totals.contains_key(&epoch);
        let mut input = fixture::write(if funded { Kind::Coin } else { Kind::Note }, epoch, self.keys, 8);
        input.witness = (funded && self.keys.is_multiple_of(7)).then(|| b"witness".as_slice().into());
        let lookup = Lookup { key: input.key, scope: Scope::EpochTable(input.epoch_table()) };
        let output = fixture::write(Kind::Output, epoch, self.keys + 1, 8);
        self.keys += 2;
        (lookup, fixture::claim([input, output]))
    }

    /// The key of the next payment's input.
    pub fn next_key(&self) -> tallow_protocol::Key {
        fixture::key(self.keys)
    }

    /// Moves log time on.
    pub fn skip_seconds(&mut self, seconds: u64) {
        self.log.append(Entry::Command(Command::Time(self.log.ledger().view.time + seconds)));
    }

    pub fn new_read(&self, position_min: Position, lookups: Vec<Lookup>) -> Read {
        Read::new(self.reads.len() as u64, self.genesis.charter.bank, position_min, lookups)
    }

    /// Sends a read, and returns its id.
    pub fn send_read(&mut self, store: u32, read: Read) -> u64 {
        self.send(SIGNER, NodeId(store), read.clone().into());
        self.reads.push_mut(read).id
    }

    pub fn reply(&self, id: u64) -> Option<&ReadReply> {
        self.replies.get(&id)
    }

    pub fn read(&mut self, store: u32, read: Read) -> ReadReply {
        let id = self.send_read(store, read);
        self.run_until("the read is answered", |rig| rig.reply(id).is_some());
        self.replies[&id].clone()
    }

    /// What a store tells a recovery.
    pub fn inspect(&mut self, store: u32) -> RecordHoldings {
        self.send(OPERATOR, NodeId(store), Inspect { id: 0, fence: None, marks: Vec::new(), wants_tail: false }.into());
        self.run_until("it answers", |rig| !rig.to_operator.is_empty());
        match self.to_operator.pop() {
            Some((_, Message::Inspected(Inspected { holdings: Holdings::Records(held), .. }))) => *held,
            other => panic!("the store answered {other:?}"),
        }
    }

    /// Has a store take these merge jobs for a recovery, and runs until it has saved them.
    pub fn backfill(&mut self, store: u32, merge_jobs: &[MergeJob]) {
        self.ask_to_backfill(store, merge_jobs);
        self.await_backfilled(store, merge_jobs);
    }

    pub fn ask_to_backfill(&mut self, store: u32, merge_jobs: &[MergeJob]) {
        let order = Backfill {
            generation: RECOVERY,
            merge_jobs: merge_jobs.into(),
            bequest: Default::default(),
            parties: Vec::new(),
        };
        self.send(OPERATOR, NodeId(store), order.into());
    }

    pub fn await_backfilled(&mut self, store: u32, merge_jobs: &[MergeJob]) {
        let end = self.now + 30_000;
        while self.inspect(store).taken.1 != merge_jobs {
            assert!(self.now < end, "it never has them all");
        }
        self.run(200);
    }

    /// Tells a store that the recovery has read it.
    pub fn seal(&mut self, store: u32, orphans: tallow_protocol::SlotSet) {
        let head = self.inspect(store).head();
        self.send(OPERATOR, NodeId(store), Seal { generation: RECOVERY, head, freezes: false, orphans }.into());
        self.run(200);
    }

    /// One look-up at the end of the log.
    pub fn look_up(&mut self, store: u32, lookup: Lookup) -> Answer {
        self.read(store, self.new_read(self.log.end(), vec![lookup])).answers.remove(0)
    }

    pub fn send(&mut self, from: NodeId, to: NodeId, message: Message) {
        let blocked = self.cut_off.contains(&from) || self.cut_off.contains(&to) || self.deaf.contains(&(to, from));
        if self.random.u8(..100) >= self.loss_percent && !blocked {
            let mut at = self.now + self.random.u64(1..=2);
            if let Some(line) = self.line_bytes {
                let ahead = self.network.iter().rev().find(|it| (it.1, it.2) == (from, to)).map_or(0, |it| it.0);
                let bytes = match &message {
                    Message::Span(span) => span.weight(),
                    Message::FetchReply(reply) => reply.chunk.as_ref().map_or(0, |(_, chunk)| chunk.len()),
                    _ => 0,
                };
                at = at.max(ahead) + (bytes / line) as u64;
            }
            self.network.push((at, from, to, message));
        }
    }

    fn step(&mut self) {
        self.now += 1;
        if self.now.is_multiple_of(1000) {
            self.skip_seconds(1);
        }
        if self.paying && self.now.is_multiple_of(10) {
            self.pay();
            self.read_at_random();
        }
        for (from, to, message) in self.log.push() {
            self.send(from, to, message);
        }
        let now = self.now;
        let mut events: BTreeMap<NodeId, Vec<_>> = BTreeMap::new();
        for (_, from, to, message) in self.network.extract_if(.., |(at, ..)| *at <= now).collect::<Vec<_>>() {
            match (to, message) {
                (SIGNER, Message::ReadReply(reply)) => self.check(from, reply),
                (OPERATOR, Message::FetchMergeJob(FetchMergeJob { id, merge_job, cursor })) => {
                    let parcel = self.input_copy.as_mut().and_then(|input_copy| input_copy.read(&merge_job, &cursor));
                    self.parcels += usize::from(parcel.is_some());
                    self.send(OPERATOR, from, Delivery { id, parcel }.into());
                }
                (OPERATOR, message) => self.to_operator.push((from, message)),
                (_, message) if SEQUENCERS.contains(&to) => {
                    self.log.handle(to, from, message).into_iter().for_each(|reply| self.send(to, from, reply));
                }
                (_, message) => events.entry(to).or_default().push(Event::Message(Peer::dialled(from), message)),
            }
        }
        for id in self.processes.keys().copied().collect::<Vec<_>>() {
            self.turn(id, events.remove(&id).unwrap_or_default());
        }
    }

    fn turn(&mut self, id: NodeId, mut events: Vec<Event<tallow_store::Done>>) {
        let Process { store, cx, jobs, turn_at } = self.processes.get_mut(&id).expect("it runs");
        let due = jobs.extract_if(.., |(at, _)| *at <= self.now && !self.disks_stalled);
        events.extend(due.map(|(_, job)| Event::Done(job.run())));
        cx.now = Duration::from_millis(self.now);
        if events.is_empty() && cx.now < *turn_at {
            return;
        }
        events.into_iter().for_each(|event| store.handle(event, cx));
        *turn_at = store.flush(cx);
        jobs.extend(
            cx.jobs.drain(..).map(|job| (self.now + self.random.u64(1..=8) + (self.job_delay)(job.pool()), job)),
        );
        let (messages, halt) = (std::mem::take(&mut cx.messages), cx.halted.take());
        messages.into_iter().for_each(|(to, message)| self.send(id, to.node, message));
        if let Some(halt) = halt {
            self.disks[&id].kill();
            self.processes.remove(&id);
            self.halted.insert(id, halt);
        }
    }

    /// Asks every store about old keys, the newest ones, and ones that are about to be written.
    fn read_at_random(&mut self) {
        let numbers = [self.random.u64(..self.keys), self.keys - self.random.u64(1..=2), self.keys];
        let lookup = |key| {
            let epoch_table = self.log.records.get(&key).map(|(_, record)| record.epoch_table());
            let epoch_table =
                epoch_table.filter(|epoch_table| epoch_table.table == Table::Outputs || key.0[5] % 2 == 0);
            Lookup { key, scope: epoch_table.map_or(Scope::AllSerials, Scope::EpochTable) }
        };
        let lookups: Vec<_> = numbers.map(fixture::key).map(lookup).into();
        for id in self.processes.keys().copied().collect::<Vec<_>>() {
            self.send_read(id.0, self.new_read(0, lookups.clone()));
        }
    }

    fn check(&mut self, store: NodeId, reply: ReadReply) {
        let lookups = &self.reads[reply.id as usize].lookups;
        assert!([0, lookups.len()].contains(&reply.answers.len()));
        for (lookup, answer) in lookups.iter().zip(&reply.answers).filter(|_| self.excused != Some(store)) {
            let written = |by| self.log.records.get(&lookup.key).filter(|(at, _)| *at <= by).map(|(_, record)| record);
            let archived = |epoch| {
                let epoch = self.log.view_at(reply.position_after).epoch(epoch);
                epoch.is_some_and(|epoch| epoch.state == EpochState::Archived)
            };
            let owned = self.log.view_at(reply.mark.position).placement.owned_by(store).contains(&lookup.key);
            let right = match (answer, lookup.scope) {
                (Answer::Unrestored, _) => false,
                (Answer::Unavailable, _) => true,
                (Answer::Absent, _) => owned && written(reply.mark.position).is_none(),
                // The mark is all that the signer keeps as evidence of what it told a client.
                (Answer::Found(record), _) => written(reply.mark.position) == Some(&**record),
                (Answer::Tombstone, _) => written(reply.position_after).is_some_and(|record| archived(record.epoch)),
                (Answer::Archived, Scope::AllSerials | Scope::Kin(_)) => false,
                (Answer::Archived, Scope::EpochTable(epoch_table)) => {
                    archived(epoch_table.epoch)
                        && (epoch_table.table == Table::Outputs || written(reply.mark.position).is_none())
                }
            };
            assert!(right, "at {} ms store {store} answered {lookup:?} with {answer:?} in {reply:?}", self.now);
        }
        self.replies.insert(reply.id, reply);
    }
}
