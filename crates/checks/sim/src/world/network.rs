//! The links between nodes. Messages cross them as bytes.
//!
//! As in the server, a node can dial only the members that it knows of, admits only those, and loses its replies
//! with the connection that they were meant for. Beyond that, messages are lost, repeated, reordered and delivered
//! to later lives of their receiver, which the contract allows even though one TLS connection would not do it.

use super::process::Input;
use super::{Action, World};
use crate::observer::Witness;
use crate::{Breach, Dice, Distances, Weather};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_protocol::message::peer::Step;
use tallow_protocol::message::recover::Holdings;
use tallow_protocol::message::relay::{Parcel, Relay, Relayed};
use tallow_protocol::message::sequencer_admin::{Action as Ordered, Outcome};
use tallow_protocol::{Map, Message, NodeId, Peer, Role, admits, may_testify, message};

pub(crate) struct Network {
    pub weather: Weather,
    /// If set, it takes the place of `weather` on the links between sequencers.
    pub weather_between_sequencers: Option<Weather>,
    pub distances: Distances,
    pub cuts: Vec<Cut>,
    /// Nodes that can reach only each other.
    pub isolated: BTreeSet<NodeId>,
    /// If set, what sequencers now send to other roles arrives only after this time, and later messages overtake it.
    pub news_held_until: Option<Duration>,
    /// The twin that a node reaches when it dials a member, by that node and that member.
    pub misled: BTreeMap<(NodeId, NodeId), NodeId>,
    /// The number of each open connection, by who dialled and who accepted.
    connections: BTreeMap<(NodeId, NodeId), u32>,
    connections_made: u32,
    /// The machine that last gave each message to a relay, with the disk that it then had.
    origins: BTreeMap<Parcel, Witness>,
    /// When each link will have sent all that it was given, by sender and receiver.
    pub(super) idle_at: Map<(NodeId, NodeId), Duration>,
    /// When the last message that keeps its order arrives, by sender and receiver.
    last_arrival: Map<(NodeId, NodeId), Duration>,
}

/// Stops all messages from some nodes to some others.
#[derive(Clone, Debug)]
pub(crate) struct Cut {
    pub from: Vec<NodeId>,
    pub to: Vec<NodeId>,
    pub until: Duration,
    /// Whether they arrive once it ends, as TCP would have it, or never.
    pub holds: bool,
}

pub(crate) struct Packet {
    /// The sender, as the receiver will see it.
    from: Peer,
    /// The machine that sent it, with the disk that it then had.
    source: Witness,
    to: NodeId,
    bytes: Vec<u8>,
}

impl Network {
    pub fn new(weather: Weather, distances: Distances) -> Self {
        Self {
            weather,
            weather_between_sequencers: None,
            distances,
            cuts: Vec::new(),
            isolated: BTreeSet::new(),
            news_held_until: None,
            misled: BTreeMap::new(),
            connections: BTreeMap::new(),
            connections_made: 0,
            origins: BTreeMap::new(),
            idle_at: Map::default(),
            last_arrival: Map::default(),
        }
    }
}

/// The role at the other end of a relay.
fn far_end(role: Role) -> Role {
    if role == Role::Signer { Role::Sequencer } else { Role::Signer }
}

/// Only a ledger, a view or a catalogue grows with a bank's age. Whoever fills any other message must bound it.
fn is_too_long(message: &Message, bytes: usize, from: Role) -> bool {
    let grows = match message {
        Message::Pong(pong) => pong.catalogue.is_some(),
        Message::ViewReply(reply) => reply.view.is_some(),
        Message::Hello(hello) => hello.view.is_some(),
        Message::Raft(raft) => matches!(raft.step, Step::Snapshot(_)),
        Message::Span(span) => {
            let books = span.books.as_ref().map_or(Ok(0), borsh::object_length).expect("it has been encoded");
            return bytes - books > message::BYTES_MAX;
        }
        Message::Trimmed(_) => true,
        Message::Order(order) => matches!(order.action, Ordered::Recover(_)),
        Message::OrderReply(reply) => matches!(reply.outcome, Outcome::Status(_) | Outcome::Audit(_)),
        Message::Inspected(inspected) => !matches!(inspected.holdings, Holdings::Nothing),
        _ => false,
    };
    bytes > if grows { message::bytes_max(from) } else { message::BYTES_MAX }
}

impl World {
    pub(super) fn send(&mut self, from: NodeId, to: Peer, message: &Message) {
        let bytes = borsh::to_vec(message).expect("every message can be encoded");
        self.mix((from, to.node, &bytes));
        if is_too_long(message, bytes.len(), self.nodes[&from].member.role) {
            return self.fail(Breach::Crashed.because(format!("node {from} sent {} bytes at once", bytes.len())));
        }
        self.show_disk(from, message);
        // A relayed message is judged as it leaves its origin, as if it went straight to the other end.
        let role = self.nodes[&from].member.role;
        let mut unwrapped = None;
        if let Message::Relay(Relay { signer, parcel }) = message {
            self.network.origins.insert(parcel.clone(), self.observer.memories.witness(from));
            unwrapped = parcel.open(role, far_end(role)).map(|inner| (signer.unwrap_or(to.node), inner));
        }
        let (end, said) = unwrapped.as_ref().map_or((to.node, message), |(end, inner)| (*end, inner));
        if let Err(violation) = self.follow_archive() {
            return self.fail(violation);
        }
        if let Err(violation) = self.observer.sent((from, role), end, said, self.now, &mut self.coverage) {
            tracing::debug!("{from} -> {} {message:?}", to.node);
            return self.fail(violation);
        }
        if let Err(violation) = self.check_is_archived(to.node, message).and_then(|()| self.check_risk()) {
            return self.fail(violation);
        }
        let ready_at = self.prepare(from, message, bytes.len());
        let Some((to, link)) = self.route(from, to) else { return };
        if self.network.isolated.contains(&from) != self.network.isolated.contains(&to) {
            return;
        }

        let (now, pair, name) = (self.now, (from, to), self.nodes[&from].member.id);
        let mut leaves_at = ready_at;
        for cut in self.network.cuts.iter().filter(|cut| now < cut.until) {
            if cut.from.contains(&from) && cut.to.contains(&to) {
                if !cut.holds {
                    return;
                }
                leaves_at = leaves_at.max(cut.until);
            }
        }
        let Some(leaves_at) = self.transmit(pair, bytes.len(), leaves_at) else { return };
        let are_sequencers = [from, to].map(|id| self.nodes[&id].member.role == Role::Sequencer);
        let held_until = self.network.news_held_until.filter(|_| are_sequencers == [true, false]);
        let weather = self.network.weather_between_sequencers.filter(|_| are_sequencers == [true, true]);
        let source = self.observer.memories.witness(from);
        let distance = self.distance(from, to);
        for (delay, straggles) in weather.unwrap_or(self.network.weather).fate(&mut self.random) {
            let mut at = leaves_at.max(held_until.unwrap_or_default()) + distance + delay;
            if !straggles && held_until.is_none() {
                let last = self.network.last_arrival.entry(pair).or_default();
                at = at.max(*last);
                *last = at;
            }
            let packet = Packet { from: Peer { node: name, link }, source, to, bytes: bytes.clone() };
            self.schedule(at, Action::Deliver(packet));
        }
    }

    /// What distance adds to a message between two nodes. A member that was never started is nowhere.
    fn distance(&self, from: NodeId, to: NodeId) -> Duration {
        let ends = self.nodes.get(&from).zip(self.nodes.get(&to));
        ends.map_or(Duration::ZERO, |(from, to)| self.network.distances.one_way(&from.member.zone, &to.member.zone))
    }

    /// The machine that gets the message and the link on which it sees it, if there is a connection for it.
    fn route(&mut self, from: NodeId, to: Peer) -> Option<(NodeId, u32)> {
        let leads_back = |((dialler, listener), link): &(&(NodeId, NodeId), &u32)| {
            *listener == from && self.nodes[dialler].member.id == to.node && (to.is_dialled() || **link == to.link)
        };
        let sender = &self.nodes[&from];
        if !to.is_dialled() || sender.running.as_ref()?.directory.iter().all(|member| member.id != to.node) {
            return self.network.connections.iter().find(leads_back).map(|((dialler, _), _)| (*dialler, 0));
        }
        let machine = self.network.misled.get(&(from, to.node)).copied().unwrap_or(to.node);
        let listener = self.nodes.get(&machine).filter(|node| node.member.role != Role::Gateway);
        let is_revoked = |other: &&super::Node| {
            other.access.revoked.contains(&sender.member.id) || sender.access.revoked.contains(&to.node)
        };
        let accepts = listener.filter(|node| !is_revoked(node)).and_then(|node| node.running.as_ref());
        let (id, role) = (sender.member.id, sender.member.role);
        if !accepts.is_some_and(|it| admits(&it.directory, id, role) || may_testify(it.first_newcomer, id, role)) {
            self.hint(from, to);
            return None;
        }
        let Network { connections, connections_made, .. } = &mut self.network;
        let link = connections.entry((from, machine)).or_insert_with(|| {
            *connections_made += 1;
            *connections_made
        });
        Some((machine, *link))
    }

    pub(super) fn deliver(&mut self, Packet { from, source, to, bytes }: Packet) {
        let message: Message = borsh::from_slice(&bytes).expect("what was encoded can be decoded");
        let [sender, receiver] = [from.node, to].map(|id| self.nodes[&id].member.role);
        if !message.is_allowed(sender, receiver) {
            return self.fail(Breach::Crashed.because(format!("a {sender:?} sent a {receiver:?} {message:?}")));
        }
        let is_witness = self.running(to).is_some_and(|it| {
            may_testify(it.first_newcomer, from.node, sender) && !admits(&it.directory, from.node, sender)
        });
        let Some(message) = (if is_witness { message.testimony() } else { Some(message) }) else { return };
        tracing::trace!("{} -> {to} {message:?}", from.node);
        self.observer.delivered(source, to, &message, self.now);
        if let Message::Relayed(Relayed { parcel, .. }) = &message {
            let inner = parcel.open(far_end(receiver), receiver).expect("nodes relay only what they may send");
            self.observer.delivered(self.network.origins[parcel], to, &inner, self.now);
            self.coverage.hit("wire: a message is relayed");
        }
        let time = self.nodes[&to].speed.receive_time(&message, bytes.len());
        self.running(to).into_iter().for_each(|running| running.inbox_time += time);
        self.give(to, Input::Message(from, message));
    }

    /// Breaks all of a node's connections. Messages that are already on their way may still arrive.
    pub(crate) fn disconnect(&mut self, id: NodeId, hints: bool) {
        let broken: Vec<_> = self.network.connections.extract_if(.., |ends, _| ends.0 == id || ends.1 == id).collect();
        for ((dialler, listener), link) in broken.into_iter().filter(|_| hints) {
            self.hint(dialler, Peer::dialled(self.nodes[&listener].member.id));
            self.hint(listener, Peer { node: self.nodes[&dialler].member.id, link });
        }
    }

    fn hint(&mut self, to: NodeId, about: Peer) {
        if self.random.percent(self.setup.hint_percent) {
            let at = self.now + self.distance(about.node, to) + self.random.millis(1, 50);
            self.schedule(at, Action::Give(to, Input::Unreachable(about)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::message::copy::FetchReply;
    use tallow_protocol::message::peer::Raft;

    #[test]
    fn only_what_grows_with_age_may_pass_the_bound() {
        let raft = |step| {
            let (incarnations, generation) = Default::default();
            Message::from(Raft { incarnations, generation, term: 1, step, hash: None })
        };
        let append = raft(Step::Append { after: Default::default(), committed: 0, entries: Vec::new() });
        for (message, from) in [(append, Role::Sequencer), (FetchReply { id: 0, chunk: None }.into(), Role::Store)] {
            assert!(!is_too_long(&message, message::BYTES_MAX, from));
            assert!(is_too_long(&message, message::BYTES_MAX + 1, from));
        }
        assert!(!is_too_long(&raft(Step::Snapshot(Default::default())), message::BYTES_MAX + 1, Role::Sequencer));
    }
}
