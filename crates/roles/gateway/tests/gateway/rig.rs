//! One gateway and three model signers. Each step is a millisecond, and so is each message's journey.

use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tallow_cashu::{Backing, BlindSignature, BlindedMessage, Code, Dleq, Hex, KeysetId, Point, Proof, Refusal};
use tallow_cashu::{RestoreResponse, Spent, SwapResponse};
use tallow_gateway::{Answer, Caller, Gateway, Request, Response, SocketMessage, Ticket};
use tallow_protocol::flow::{Charge, Intake, MinuteClock};
use tallow_protocol::message::operation::{
    Catalogue, Doubt, Keyset, Moment, Operation, Outcome, PAYMENT_ITEMS_MAX, Pong, Replies, RequestId,
};
use tallow_protocol::message::view::ViewReply;
use tallow_protocol::message::watch::{Hint, Tag, Watch};
use tallow_protocol::{
    Class, Context, Event, Lineage, Machine, Message, NoJob, NodeId, Peer, Priority, Stoppage, View, fixture,
};

const GATEWAY: Peer = Peer { node: NodeId(7), link: 1 };
pub const FORGED: Point = Hex([0xff; 33]);

pub fn keyset(epoch: u32) -> KeysetId {
    KeysetId::V2(Hex([epoch as u8; 33]))
}

pub fn point(n: u64) -> Point {
    let mut point = [0xab; 33];
    point[25..].copy_from_slice(&n.to_be_bytes());
    Hex(point)
}

/// A swap of `coins` for as many outputs, which differs for each `n`.
pub fn swap(n: u64, coins: usize, c: Point) -> String {
    let id = keyset(1);
    let inputs = vec![format!(r#"{{"id":"{id}","amount":1,"secret":"{n}","C":"{c}"}}"#); coins].join(",");
    let outputs = vec![format!(r#"{{"id":"{id}","amount":1,"B_":"{}"}}"#, point(n)); coins].join(",");
    format!(r#"{{"inputs":[{inputs}],"outputs":[{outputs}]}}"#)
}

pub fn payment(n: u64) -> String {
    swap(n, 1, point(0))
}

pub fn body(response: &Response) -> Value {
    serde_json::from_slice(&response.body).expect("every body is JSON")
}

/// A signer that takes turns among its operations at a fixed speed, and puts small ones before large ones.
pub struct Signer {
    pub items_per_step: usize,
    /// If not, it finishes only retries. The rest stay in its queue with nothing left to do, until it gives them back.
    pub ready: bool,
    steps_unready: u64,
    pub stoppage: Option<Stoppage>,
    /// It neither hears nor says anything.
    pub silent: bool,
    /// It is paused, and gets its messages when it runs again.
    pub paused: bool,
    unread: Vec<Message>,
    /// How long it says that the leader has been silent.
    pub stall: Duration,
    pub boot: u64,
    /// What it publishes until an operation makes it catch up with the leader.
    pub stale_view: Option<View>,
    /// Whether its view is on the word of a sequencer that lacks a commit.
    pub borrows: bool,
    /// Its answer to everything, in place of doing it.
    pub always: Option<Outcome>,
    pub queue: VecDeque<(RequestId, Arc<Operation>, usize)>,
    pub started: Vec<Arc<Operation>>,
    priority: Priority,
    /// The real signer's account of its room, and for each operation in it, when it came and whether it is computing.
    pub intake: Intake,
    admitted: BTreeMap<RequestId, (Charge, Duration, bool)>,
    pub pings: usize,
    /// The date on the last requests that it got.
    pub sent_after: Moment,
    /// The number of the last change to the watched coins that it has, and those coins.
    pub watched: Option<(u64, BTreeSet<Tag>)>,
}

impl Signer {
    /// Ends an operation's time at the threads.
    pub fn end_computing(&mut self, id: RequestId, is_done: bool, now: Duration) {
        if let Some((charge, since, is_computing)) = self.admitted.get_mut(&id)
            && std::mem::take(is_computing)
        {
            self.intake.leave_threads(*charge, is_done.then(|| now - *since), now);
        }
    }

    /// Frees an operation's room.
    pub fn release(&mut self, id: RequestId, is_done: bool, now: Duration) {
        self.end_computing(id, is_done, now);
        if let Some((charge, since, _)) = self.admitted.remove(&id) {
            self.intake.release(GATEWAY, charge, is_done.then(|| now - since), now);
        }
    }

    /// Replies with these outcomes, and with its room.
    pub fn replies(&mut self, outcomes: Vec<(RequestId, Outcome)>, now: Duration) -> Replies {
        outcomes.iter().for_each(|(id, outcome)| self.release(*id, !matches!(outcome, Outcome::Unknown(_)), now));
        Replies { rooms: Some(self.intake.rooms(GATEWAY, now)), ..Replies::from_iter(outcomes) }
    }

    /// The place in the queue of the operation whose turn it is.
    fn next(&self) -> Option<usize> {
        let first_of =
            |wanted| self.queue.iter().position(|(_, it, left)| class(it) == wanted && (self.ready || *left > 0));
        self.priority.order().into_iter().find_map(first_of)
    }
}

pub struct Rig {
    pub gateway: Gateway,
    pub cx: Context<NoJob>,
    pub view: View,
    pub is_v1_bank: bool,
    /// By how many seconds log time is behind the present.
    pub lag: u64,
    /// The longest message that the gateway has sent.
    pub message_bytes_max: usize,
    /// The first is in the gateway's zone.
    pub signers: [Signer; 3],
    pub spent: BTreeSet<Point>,
    /// Each with the step at which it came.
    pub responses: BTreeMap<Ticket, (u64, Response)>,
    pub socket_messages: Vec<Value>,
    /// How many more steps each message to the gateway takes.
    pub distance: u64,
    /// How many steps each operation takes on the one link to all signers, and what is on that link.
    pub link_steps: u64,
    link: VecDeque<(u64, NodeId, Message)>,
    on_the_way: VecDeque<(u64, NodeId, Message)>,
    inbox: Vec<(NodeId, Message)>,
    due: Duration,
}

impl Rig {
    /// A gateway that has not yet heard from anyone.
    pub fn cold() -> Self {
        let view = fixture::view(1);
        let signer = || Signer {
            items_per_step: 100,
            ready: true,
            steps_unready: 0,
            stoppage: None,
            silent: false,
            paused: false,
            unread: Vec::new(),
            stall: Duration::ZERO,
            boot: 0,
            stale_view: None,
            borrows: false,
            always: None,
            queue: VecDeque::new(),
            started: Vec::new(),
            priority: Priority::default(),
            intake: Intake::default(),
            admitted: BTreeMap::new(),
            pings: 0,
            sent_after: Moment::default(),
            watched: None,
        };
        Self {
            gateway: Gateway::new(NodeId(7), &view.members, 1),
            cx: Context::new(1),
            view,
            is_v1_bank: false,
            lag: 0,
            message_bytes_max: 0,
            signers: std::array::from_fn(|_| signer()),
            spent: BTreeSet::new(),
            responses: BTreeMap::new(),
            socket_messages: Vec::new(),
            distance: 0,
            link_steps: 0,
            link: VecDeque::new(),
            on_the_way: VecDeque::new(),
            inbox: Vec::new(),
            due: Duration::ZERO,
        }
    }

    pub fn new() -> Self {
        let mut rig = Self::cold();
        rig.run(5);
        assert!(rig.gateway.is_ready());
        rig
    }

    pub fn now(&self) -> u64 {
        self.cx.now.as_millis() as u64
    }

    pub fn send(&mut self, request: &Request) -> Answer {
        self.due = self.cx.now;
        self.gateway.request(request, &mut self.cx)
    }

    pub fn post_from(&mut self, connection: u64, path: &str, body: impl AsRef<[u8]>) -> Answer {
        self.post_as(Caller { connection, network: connection }, path, body)
    }

    pub fn post_as(&mut self, caller: Caller, path: &str, body: impl AsRef<[u8]>) -> Answer {
        self.send(&Request {
            method: "POST",
            path,
            has_client_version: false,
            asks_for_bank: false,
            body: body.as_ref(),
            caller,
        })
    }

    /// Posts a request that the gateway is expected to hold.
    pub fn start(&mut self, path: &str, body: impl AsRef<[u8]>) -> Ticket {
        match self.post_from(0, path, body) {
            Answer::Later(ticket) => ticket,
            Answer::Now(response) => panic!("it was answered at once: {response:?}"),
        }
    }

    pub fn post(&mut self, path: &str, body: impl AsRef<[u8]>) -> Response {
        let answer = self.post_from(0, path, body);
        self.wait(answer)
    }

    pub fn ask(&mut self, path: &str, has_client_version: bool) -> Answer {
        self.send(&Request {
            method: "GET",
            path,
            has_client_version,
            asks_for_bank: false,
            body: &[],
            caller: Caller::default(),
        })
    }

    pub fn get(&mut self, path: &str, has_client_version: bool) -> Response {
        let answer = self.ask(path, has_client_version);
        self.wait(answer)
    }

    pub fn wait(&mut self, answer: Answer) -> Response {
        let deadline = self.now() + 60_000;
        match answer {
            Answer::Now(response) => response,
            Answer::Later(ticket) => loop {
                if let Some((_, response)) = self.responses.remove(&ticket) {
                    break response;
                }
                assert!(self.now() < deadline, "there was no response");
                self.run(1);
            },
        }
    }

    pub fn event(&mut self, event: Event<NoJob>) {
        self.due = self.cx.now;
        self.gateway.handle(event, &mut self.cx);
    }

    /// The last signer spends a coin for another gateway, and hints at that if it knows that the coin is watched.
    pub fn spend(&mut self, y: Point) {
        self.spent.insert(y);
        if self.signers[2].watched.as_ref().is_some_and(|(_, tags)| tags.contains(&Tag::of(&y))) {
            self.inbox.push((NodeId(6), Hint::Spent(vec![Tag::of(&y)]).into()));
        }
    }

    pub fn cancel(&mut self, ticket: Ticket) {
        self.due = self.cx.now;
        self.gateway.cancel(ticket);
    }

    pub fn say(&mut self, socket: u64, method: &str, params: Value) {
        let message = json!({ "jsonrpc": "2.0", "id": 5, "method": method, "params": params });
        self.say_text(socket, &message.to_string());
    }

    pub fn say_text(&mut self, socket: u64, message: &str) {
        self.due = self.cx.now;
        let caller = Caller { connection: socket, network: 1 };
        self.gateway.socket_message(socket, caller, message.as_bytes(), &mut self.cx);
    }

    /// The gateway gets a turn only when something has happened or it asked for one.
    pub fn run(&mut self, steps: u64) {
        for _ in 0..steps {
            let now = self.now();
            self.on_the_way.extend(self.inbox.drain(..).map(|(from, message)| (now + self.distance, from, message)));
            while let Some((_, from, message)) = self.on_the_way.pop_front_if(|(due, ..)| *due <= now) {
                self.event(Event::Message(Peer::dialled(from), message));
            }
            if self.cx.now >= self.due && self.cx.halted.is_none() {
                self.due = self.gateway.flush(&mut self.cx);
            }
            while let Some((ticket, response)) = self.gateway.poll_response() {
                assert!(self.responses.insert(ticket, (self.now(), response)).is_none(), "a second response");
            }
            while let Some(SocketMessage { text, .. }) = self.gateway.poll_socket_message() {
                self.socket_messages.push(serde_json::from_str(&text).expect("every message is JSON"));
            }
            for (to, message) in std::mem::take(&mut self.cx.messages) {
                let bytes = borsh::object_length(&message).expect("counting bytes does not fail");
                self.message_bytes_max = self.message_bytes_max.max(bytes);
                let operations = if let Message::Requests(it) = &message { it.start.len() as u64 } else { 0 };
                let free_at = self.link.back().map_or(now, |(due, ..)| *due);
                self.link.push_back((free_at + operations * self.link_steps, to.node, message));
            }
            while let Some((_, to, message)) = self.link.pop_front_if(|(due, ..)| *due <= now) {
                self.deliver(to, message);
            }
            (0..3).for_each(|index| self.work(index));
            self.cx.now += Duration::from_millis(1);
        }
    }

    fn deliver(&mut self, to: NodeId, message: Message) {
        if matches!(message, Message::ViewQuery(_)) {
            let View { version, time, .. } = self.view;
            let view = Some(Box::new(self.view.clone()));
            let reply = ViewReply { term: 1, leads: true, time, version, view, ..ViewReply::default() };
            return self.inbox.push((to, reply.into()));
        }
        let signer = &mut self.signers[to.0 as usize - 4];
        match message {
            _ if signer.silent => {}
            _ if signer.paused => signer.unread.push(message),
            Message::Requests(requests) => {
                signer.sent_after = requests.sent_after;
                for (id, charge, posted) in requests.start {
                    let operation = posted.decode().expect("a gateway posts whole operations");
                    if signer.queue.iter().all(|(held, ..)| *held != id) {
                        signer.release(id, false, self.cx.now);
                        signer.admitted.insert(id, (charge, self.cx.now, true));
                        signer.intake.admit(GATEWAY, charge, self.cx.now);
                        signer.intake.enter_threads(charge, self.cx.now);
                        signer.started.push(operation.clone());
                        signer.queue.push_back((id, operation.clone(), items(&operation)));
                    }
                }
                signer.queue.retain(|(id, ..)| !requests.cancel.contains(id));
                requests.cancel.iter().for_each(|id| signer.release(*id, false, self.cx.now));
            }
            Message::Ping(ping) => {
                signer.pings += 1;
                signer.intake.note_round_trip(GATEWAY, ping.round_trip.into());
                let keyset = |epoch| Keyset { epoch, id: keyset(epoch), keys: (0..64).map(point).collect() };
                let view = signer.stale_view.as_ref().unwrap_or(&self.view);
                let keysets = view.epochs.iter().map(|epoch| keyset(epoch.number));
                let pong = Pong {
                    id: ping.id,
                    boot: signer.boot,
                    steady_millis: self.cx.now.as_millis() as u64,
                    leader_millis: MinuteClock::default().read(self.cx.now),
                    ready: signer.ready,
                    stoppage: signer.stoppage,
                    edition: view.edition(),
                    time: self.view.time,
                    present: Some(self.view.time + self.lag),
                    may_lack_keysets: view.may_lack_epochs_at(self.view.time + self.lag),
                    threads: 1,
                    rooms: signer.intake.rooms(GATEWAY, self.cx.now),
                    stall_micros: signer.stall.as_micros() as u32,
                    seeds: Vec::new(),
                    catalogue: (ping.catalogue < Some(view.edition())).then(|| {
                        Arc::new(Catalogue {
                            successors: Vec::new(),
                            view: view.clone(),
                            keysets: keysets.collect(),
                            lineage: Lineage::new(view.generation, []),
                            is_v1_bank: self.is_v1_bank,
                            is_borrowed: signer.borrows,
                        })
                    }),
                };
                self.inbox.push((to, pong.into()));
            }
            Message::Watch(Watch { number, is_whole, changes }) => {
                let known = signer.watched.take().filter(|(last, _)| last + 1 == number).map(|(_, tags)| tags);
                let Some(mut tags) = is_whole.then(BTreeSet::new).or(known) else {
                    return self.inbox.push((to, Hint::Missed(number).into()));
                };
                changes
                    .iter()
                    .for_each(|(tag, is_watched)| _ = if *is_watched { tags.insert(*tag) } else { tags.remove(tag) });
                signer.watched = Some((number, tags));
            }
            other => panic!("a gateway does not send {other:?}"),
        }
    }

    fn work(&mut self, index: usize) {
        if self.signers[index].paused {
            return;
        }
        for message in std::mem::take(&mut self.signers[index].unread) {
            self.deliver(NodeId(index as u32 + 4), message);
        }
        let signer = &mut self.signers[index];
        let (mut budget, mut replies) = (if signer.silent { 0 } else { signer.items_per_step }, Vec::new());
        while budget > 0
            && let Some(next) = signer.next()
            && let Some((id, operation, left)) = signer.queue.remove(next)
        {
            let done = left.min(budget).min(TURN_ITEMS);
            budget -= done;
            signer.priority.charge(class(&operation), done);
            if done == left {
                signer.end_computing(id, true, self.cx.now);
            }
            let is_retry =
                matches!(&*operation, Operation::Swap(it) if it.outputs.iter().any(|it| self.spent.contains(&it.b)));
            if done < left || !signer.ready && !is_retry {
                signer.queue.push_back((id, operation, left - done));
            } else {
                signer.stale_view = None;
                let always = signer.always.clone().filter(|_| *operation != Operation::CatchUp);
                replies.push((id, always.unwrap_or_else(|| outcome(&operation, &self.spent, &self.view))));
            }
        }
        signer.steps_unready = if signer.ready { 0 } else { signer.steps_unready + 1 };
        if signer.steps_unready >= 1000 && !signer.silent {
            let waiting = signer.queue.iter().filter(|(.., left)| *left == 0);
            replies.extend(waiting.map(|(id, ..)| (*id, Outcome::Unknown(Doubt::NoLeader))));
            signer.queue.retain(|(.., left)| *left > 0);
        }
        if !replies.is_empty() || !signer.silent && !signer.intake.uninformed(self.cx.now).is_empty() {
            self.inbox.push((NodeId(index as u32 + 4), signer.replies(replies, self.cx.now).into()));
        }
    }
}

const TURN_ITEMS: usize = 16;

fn class(operation: &Operation) -> Class {
    if items(operation) > PAYMENT_ITEMS_MAX { Class::Bulk } else { Class::Payment }
}

/// The pairs of a key and a signature that locks make a signer try. The coins of a test's swap are all alike.
fn checks(inputs: &[Proof]) -> usize {
    let Some(Proof { secret, witness: Some(witness), .. }) = inputs.first() else { return 0 };
    inputs.len() * secret.matches("\"02").count() * (witness.len() / 128)
}

fn items(operation: &Operation) -> usize {
    match operation {
        Operation::Swap(swap) => swap.inputs.len() + swap.outputs.len() + checks(&swap.inputs),
        Operation::Status(status) => status.ys.len().div_ceil(4),
        Operation::Restore(restore) => restore.outputs.len(),
        Operation::Sales(request) => request.sales.len().div_ceil(4),
        Operation::Treasury(_) | Operation::CatchUp => 1,
    }
}

fn outcome(operation: &Operation, spent: &BTreeSet<Point>, view: &View) -> Outcome {
    let dleq = Dleq { e: Hex([1; 32]), s: Hex([2; 32]) };
    let sign = |outputs: &[BlindedMessage]| {
        outputs
            .iter()
            .map(|output| BlindSignature { id: output.id, amount: output.amount, c: output.b, dleq })
            .collect()
    };
    match operation {
        Operation::Swap(swap) if swap.inputs.iter().any(|input| input.backing == Backing::Coin(FORGED)) => {
            Outcome::Refused(Refusal::new(Code::ProofInvalid, "forged"))
        }
        Operation::Swap(swap) => Outcome::Swapped(SwapResponse { signatures: sign(&swap.outputs) }),
        Operation::Status(status) => {
            let record = || Spent {
                keyset: Some(keyset(1)),
                spent_by: Some(Hex([7; 32])),
                witness: Some("\"w\"".into()),
                receipt: None,
            };
            Outcome::Status(status.ys.iter().map(|y| spent.contains(y).then(record)).collect())
        }
        Operation::Restore(restore) => {
            Outcome::Restored(RestoreResponse { outputs: restore.outputs.clone(), signatures: sign(&restore.outputs) })
        }
        Operation::Sales(request) => Outcome::Sales(tallow_cashu::SalesResponse {
            states: vec![tallow_cashu::SaleState::TooOld; request.sales.len()],
        }),
        Operation::CatchUp => Outcome::CaughtUp(view.edition()),
        Operation::Treasury(_) => {
            Outcome::Treasury(Box::new(tallow_cashu::treasury::Answer::Recorded { signature: Hex([7; 64]) }))
        }
    }
}
