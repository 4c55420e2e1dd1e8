//! A signer, and a model of the bank around it, a millisecond at a time.

use std::collections::BTreeMap;
use std::time::Duration;
use tallow_cashu::treasury::{Call, MarkQuery, SignedMark};
use tallow_cashu::{Backing, BlindedMessage, Hex, KeysetId, Proof, StatusRequest, SwapRequest, note_digest};
use tallow_curve::{Backend, schnorr, wallet};
use tallow_disk::SimDisk;
use tallow_protocol::flow::{Charge, Lane};
use tallow_protocol::message::archive::ArchiveReply;
use tallow_protocol::message::claim::ReadIndexReply;
use tallow_protocol::message::operation::{Operation, Outcome, Ping, Pong, Requests};
use tallow_protocol::message::read::{Answer, ReadReply};
use tallow_protocol::message::recover::Inspect;
use tallow_protocol::message::store_admin::StoreStatus;
use tallow_protocol::message::view::{Stamp, ViewReply};
use tallow_protocol::{Context, Event, Generation, Job as _, Lineage, Machine, Mark, Message, NodeId, Peer};
use tallow_protocol::{Key, Metrics, Pool, Position, Slots, Stoppage, Term, View, fixture};
use tallow_signer::{Config, Job, Secrets, Signer, seed_fingerprint};

pub const LEADER: u32 = 1;
pub const GATEWAY: u32 = 7;

/// What the leader holds.
#[derive(Clone)]
pub struct Log {
    pub view: View,
    pub lineage: Lineage,
    /// By how many seconds log time is behind.
    pub lag: u64,
    /// Why the leader says that it commits nothing.
    pub stall: Option<Stoppage>,
    pub head: Mark,
}

pub struct Rig {
    signer: Signer,
    cx: Context<Job>,
    disk: SimDisk,
    genesis: View,
    pub log: Log,
    /// The last entry of every store.
    pub stores_at: Mark,
    /// What they say of every key, and how many they have been asked about.
    pub stores_answer: Answer,
    pub lookups: usize,
    /// What they say of particular keys instead, and each key that they have been asked about.
    pub answers: BTreeMap<Key, Answer>,
    pub keys: Vec<Key>,
    /// Whether the stores say that they hold every range.
    pub has_every_range: bool,
    /// Whether the computing threads stand still.
    pub holds_jobs: bool,
    pub answers_polls: bool,
    pub answers_read_indexes: bool,
    pub read_indexes: usize,
    /// Whether the leader says that its log is archived. Otherwise it leaves the question open.
    pub is_archived: bool,
    /// What the signer has sent, and the model has not answered.
    pub sent: Vec<Message>,
    pub treasury: schnorr::SecretKey,
    next_request: u64,
}

fn secrets() -> Secrets {
    Secrets::new([1; 32], [2; 32], vec![[3; 32]])
}

fn start(genesis: &View, disk: &SimDisk, cx: &mut Context<Job>) -> Signer {
    let config = Config { id: NodeId(4), genesis: genesis.clone(), threads: 1, backend: Backend::library() };
    Signer::new(config, secrets(), &*disk.mount(), cx).unwrap()
}

impl Log {
    /// Goes on in a new term from this position.
    pub fn elect(&mut self, position: Position) {
        let term = Term { generation: self.lineage.generation, number: self.head.term.number + 1, nonce: 0 };
        self.head = Mark { term, position, ..Mark::default() };
    }

    /// Goes on from this position in a generation that overrules the present one.
    pub fn recover(&mut self, nonce: u32, position: Position) {
        let generation = Generation { number: self.lineage.generation.number + 1, nonce };
        (self.lineage, self.view.generation) = (Lineage::new(generation, self.lineage.generations()), generation);
        self.elect(position);
    }

    pub fn stamp(&self) -> Stamp {
        Stamp { mark: self.head, ..Stamp::default() }
    }

    pub fn view_reply(&self, id: u64) -> ViewReply {
        ViewReply {
            id,
            term: self.head.term.number,
            leads: true,
            stall: self.stall,
            stamp: self.stamp(),
            lineage: self.lineage.clone(),
            is_reliable: true,
            time: self.view.time,
            present: Some(self.view.time + self.lag),
            version: self.view.version,
            view: Some(Box::new(self.view.clone())),
            ..ViewReply::default()
        }
    }
}

impl Rig {
    /// A signer that follows a leader at position 100.
    pub fn new() -> Self {
        let (treasury, mut view) = (schnorr::SecretKey::new(&[4; 32]).unwrap(), fixture::view(1));
        view.epochs.iter_mut().for_each(|epoch| epoch.seed = seed_fingerprint(&[3; 32]));
        (view.charter.bank, view.charter.receipt_key) = (secrets().bank(), secrets().receipt_key());
        view.treasury_keys = vec![Hex(treasury.public())];
        let (disk, mut cx) = (SimDisk::new(1), Context::new(1));
        let mut log =
            Log { view: view.clone(), lineage: Lineage::default(), lag: 0, stall: None, head: Mark::default() };
        log.elect(100);
        let mut rig = Self {
            signer: start(&view, &disk, &mut cx),
            cx,
            disk,
            genesis: view,
            stores_at: log.head,
            log,
            stores_answer: Answer::Absent,
            lookups: 0,
            answers: BTreeMap::new(),
            keys: Vec::new(),
            has_every_range: true,
            holds_jobs: false,
            answers_polls: true,
            answers_read_indexes: true,
            read_indexes: 0,
            is_archived: true,
            sent: Vec::new(),
            treasury,
            next_request: 0,
        };
        rig.run(300);
        rig
    }

    pub fn metrics(&self) -> Metrics {
        let mut metrics = Metrics::default();
        self.signer.report(&mut metrics);
        metrics
    }

    /// How many jobs wait for a computing thread, or have one.
    pub fn held_jobs(&self) -> usize {
        self.cx.jobs.iter().filter(|job| job.pool() == Pool::Compute).count()
    }

    pub fn restart(&mut self) {
        self.disk.kill();
        self.signer = start(&self.genesis, &self.disk, &mut self.cx);
    }

    /// The sequencers go out of reach, or come back.
    pub fn reach_leader(&mut self, is_in_reach: bool) {
        (self.answers_polls, self.answers_read_indexes) = (is_in_reach, is_in_reach);
    }

    /// Time passes, and the signer gets no turn.
    pub fn pause(&mut self, duration: Duration) {
        self.cx.now += duration;
    }

    pub fn tell(&mut self, from: u32, message: impl Into<Message>) {
        self.tell_bytes(from, &borsh::to_vec(&message.into()).unwrap());
    }

    /// A message is decoded as a server would, so a swap stays encoded.
    pub fn tell_bytes(&mut self, from: u32, message: &[u8]) {
        let message = borsh::from_slice(message).unwrap();
        self.signer.handle(Event::Message(Peer::dialled(NodeId(from)), message), &mut self.cx);
    }

    pub fn hang_up(&mut self, node: u32) {
        self.signer.handle(Event::Unreachable(Peer::dialled(NodeId(node))), &mut self.cx);
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.cx.now += Duration::from_millis(1);
            self.signer.flush(&mut self.cx);
            let is_free = |job: &mut Job| !self.holds_jobs || job.pool() != Pool::Compute;
            for job in Vec::from_iter(self.cx.jobs.extract_if(.., is_free)) {
                self.signer.handle(Event::Done(job.run()), &mut self.cx);
            }
            for (to, message) in std::mem::take(&mut self.cx.messages) {
                if let Message::Read(read) = &message {
                    self.lookups += read.lookups.len();
                    self.keys.extend(read.lookups.iter().map(|lookup| lookup.key));
                }
                self.read_indexes += usize::from(to.node.0 == LEADER && matches!(message, Message::ReadIndex(_)));
                match self.answer(to.node.0, &message) {
                    Some(answer) => self.tell(to.node.0, answer),
                    None => self.sent.push(message),
                }
            }
        }
    }

    fn answer(&self, to: u32, message: &Message) -> Option<Message> {
        let Log { view, .. } = &self.log;
        Some(match message {
            Message::ViewQuery(query) if to == LEADER && self.answers_polls => self.log.view_reply(query.id).into(),
            Message::ReadIndex(read_index) if self.answers_read_indexes => {
                ReadIndexReply { id: read_index.id, stamp: self.log.stamp(), time: view.time, version: view.version }
                    .into()
            }
            Message::ArchiveQuery(query) if self.is_archived && self.answers_polls => {
                ArchiveReply { id: query.id, stamp: self.log.stamp(), is_archived: true }.into()
            }
            Message::Read(read) => ReadReply {
                id: read.id,
                mark: self.stores_at,
                position_after: self.stores_at.position,
                queue_delay_micros: 0,
                held: Default::default(),
                answers: Vec::from_iter(
                    read.lookups.iter().map(|it| self.answers.get(&it.key).unwrap_or(&self.stores_answer).clone()),
                ),
            }
            .into(),
            Message::StoreQuery(query) if self.has_every_range => StoreStatus {
                id: query.id,
                generation: view.generation,
                position: self.stores_at.position,
                complete: Slots::ALL.into(),
                ..StoreStatus::default()
            }
            .into(),
            _ => return None,
        })
    }

    /// Starts an operation, runs for 20 ms, and returns the request's id.
    pub fn ask(&mut self, operation: Operation) -> u64 {
        let requests = self.requests(operation);
        self.tell(GATEWAY, requests);
        self.run(20);
        self.next_request
    }

    /// What a gateway would send now, to start an operation.
    pub fn requests(&mut self, operation: Operation) -> Requests {
        self.next_request += 1;
        let start = vec![(self.next_request, Charge { lane: Lane::Payment, work: 1 }, operation.into())];
        Requests { start, cancel: Vec::new(), sent_after: self.pong().moment() }
    }

    pub fn outcome(&self, request: u64) -> Option<Outcome> {
        let replies = self.sent.iter().filter_map(|it| if let Message::Replies(it) = it { Some(it) } else { None });
        replies.flat_map(|it| it.outcomes.iter()).find(|(id, _)| *id == request).map(|(_, outcome)| outcome)
    }

    pub fn pong(&mut self) -> Pong {
        self.tell(GATEWAY, Ping::default());
        let Some((_, Message::Pong(pong))) = self.cx.messages.pop() else { panic!("no pong") };
        pong
    }

    /// The marks that it reports to `tallow recover`.
    pub fn marks(&mut self) -> Vec<Mark> {
        self.tell(0, Inspect { id: 0, fence: None, marks: Vec::new(), wants_tail: false });
        let Some((_, Message::Inspected(inspected))) = self.cx.messages.pop() else { panic!("no answer") };
        inspected.seen.marks
    }

    pub fn keyset(&mut self) -> KeysetId {
        self.pong().catalogue.unwrap().keysets[0].id
    }

    /// Swaps a treasury note for a coin.
    pub fn swap(&mut self) -> Operation {
        let id = self.keyset();
        let signature = self.treasury.sign(&note_digest(&id, 8, &Hex(wallet::hash_to_curve(b"a"))).0);
        let note = Proof { id, amount: 8, secret: "a".into(), backing: Backing::Note(Hex(signature)), witness: None };
        let output = BlindedMessage { id, amount: 8, b: Hex(wallet::blind(b"b", &[9; 32]).unwrap()) };
        Operation::Swap(SwapRequest { inputs: vec![note], outputs: vec![output], sale: None })
    }

    pub fn status(&self) -> Operation {
        Operation::Status(StatusRequest { ys: vec![Hex(wallet::hash_to_curve(b"a"))], keyset: None, receipts: false })
    }

    pub fn show(&mut self, seen: Option<SignedMark>) -> u64 {
        let digest = MarkQuery::digest(&self.genesis.charter.receipt_key, seen.as_ref());
        let query = MarkQuery { challenge: None, seen, signature: Hex(self.treasury.sign(&digest.0)) };
        self.ask(Operation::Treasury(Box::new(Call::Mark(query))))
    }

    /// The mark that another signer of this log would give.
    pub fn mark_of(log: &Log) -> SignedMark {
        let mut other = Self::new();
        other.log =
            Log { view: View { treasury_keys: other.log.view.treasury_keys, ..log.view.clone() }, ..log.clone() };
        other.run(300);
        let request = other.show(None);
        let Some(Outcome::Treasury(answer)) = other.outcome(request) else { panic!("no mark") };
        let tallow_cashu::treasury::Answer::Mark(mark) = *answer else { panic!("no mark") };
        mark
    }
}
