//! What the bank's nodes have said of themselves lately.

use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::operation::{Ping, Pong};
use tallow_protocol::message::sequencer_admin::{Action, Order, Outcome, Standing, Status};
use tallow_protocol::message::store_admin::{StoreQuery, StoreStatus};
use tallow_protocol::message::view::{Seen, ViewQuery};
use tallow_protocol::{
    Command, Context, Edition, Generation, LastSeen, Ledger, Member, Message, NoJob, NodeId, Position, Role, View,
    admits,
};

/// An answer counts for this long after its question was asked.
pub(crate) const FRESH: Duration = Duration::from_secs(2);

/// Asks every sequencer, store and signer how it is, in rounds, and carries orders to the sequencers.
#[derive(Debug)]
pub struct Survey {
    /// Of the command's certificate.
    pub(crate) role: Role,
    members: Vec<Member>,
    /// The members that it was given.
    contacts: Vec<Member>,
    /// Nodes that it asks whatever any leader says.
    others: Vec<Member>,
    /// The most advanced books heard of, and their position.
    books: Option<(Position, Ledger)>,
    /// Whether those rest on a recovery that has not committed. They may then count claims that never will.
    pub(crate) are_books_provisional: bool,
    /// The furthest commit that the operator saw on earlier visits.
    mark: Option<LastSeen>,
    /// The id of this round's questions and orders. Ids start at random, so answers to an earlier run miss.
    round: u64,
    /// When each round whose answers still count began.
    rounds: BTreeMap<u64, Duration>,
    sequencers: Answers<Status>,
    stores: Answers<StoreStatus>,
    signers: Answers<Pong>,
    /// The latest term in which a leader answered, and where its log ended then.
    log_end: ((Generation, u64), Position),
    outcome: Option<Outcome>,
    refusal: Option<String>,
}

/// Each node's latest answer, with its round.
type Answers<T> = BTreeMap<NodeId, (u64, T)>;

fn note<T>(answers: &mut Answers<T>, from: NodeId, round: u64, answer: T) {
    if answers.get(&from).is_none_or(|(latest, _)| *latest <= round) {
        answers.insert(from, (round, answer));
    }
}

impl Survey {
    pub(crate) fn new(members: Vec<Member>) -> Self {
        Self {
            role: Role::Vault,
            contacts: members.clone(),
            members,
            others: Vec::new(),
            books: None,
            are_books_provisional: false,
            mark: None,
            round: 0,
            rounds: BTreeMap::new(),
            sequencers: Answers::new(),
            stores: Answers::new(),
            signers: Answers::new(),
            log_end: Default::default(),
            outcome: None,
            refusal: None,
        }
    }

    pub(crate) fn begin_round(&mut self, cx: &mut Context<NoJob>) {
        if self.round == 0 {
            self.round = cx.random.u64(1..1 << 62);
            cx.members = Some(self.members.clone());
        }
        self.round += 1;
        self.rounds.insert(self.round, cx.now);
        self.rounds.retain(|_, began| cx.now < *began + FRESH);
        let rounds = &self.rounds;
        self.sequencers.retain(|_, (round, _)| rounds.contains_key(round));
        self.stores.retain(|_, (round, _)| rounds.contains_key(round));
        self.signers.retain(|_, (round, _)| rounds.contains_key(round));

        let id = self.round;
        for member in self.reachable() {
            match member.role {
                Role::Sequencer => {
                    // A sequencer that lacks the mark stops, so it must hear of it before it says how it is.
                    let seen =
                        self.mark.clone().filter(|_| self.role > Role::Auditor).map(Seen::from).unwrap_or_default();
                    cx.send(member.id, ViewQuery { id: 0, edition: Edition::MAX, seen });
                    cx.send(member.id, Order { id, action: Action::Status });
                }
                Role::Store => cx.send(member.id, StoreQuery { id }),
                Role::Signer => cx.send(member.id, Ping { id, catalogue: Some(Edition::MAX), ..Ping::default() }),
                _ => {}
            }
        }
    }

    pub(crate) fn handle(&mut self, from: NodeId, message: Message, cx: &mut Context<NoJob>) {
        match message {
            Message::OrderReply(reply) if self.rounds.contains_key(&reply.id) => match reply.outcome {
                Outcome::Status(status) => self.handle_status(from, reply.id, *status, cx),
                Outcome::Refused(reason) => self.refusal = Some(reason),
                Outcome::NotLeader | Outcome::Stale(_) => {}
                outcome => self.outcome = Some(outcome),
            },
            Message::StoreStatus(status) if self.rounds.contains_key(&status.id) => {
                note(&mut self.stores, from, status.id, status);
            }
            Message::Pong(pong) if self.rounds.contains_key(&pong.id) => note(&mut self.signers, from, pong.id, pong),
            _ => {}
        }
    }

    fn handle_status(&mut self, from: NodeId, round: u64, status: Status, cx: &mut Context<NoJob>) {
        let generation = status.ledger.view.generation;
        if status.standing == Standing::Leader && (generation, status.term) > self.log_end.0 {
            self.log_end = ((generation, status.term), status.last);
        }
        // A rival generation can have a higher number than the one in which the bank runs.
        let ((led, _), _) = self.log_end;
        let rank =
            |generation, position| (generation == led && self.log_end != Default::default(), generation, position);
        let is_further = |(position, books): &(_, Ledger)| {
            rank(books.view.generation, *position) < rank(generation, status.committed)
        };
        if self.books.as_ref().is_none_or(is_further) {
            self.books = Some((status.committed, status.ledger.clone()));
            self.are_books_provisional = generation != Default::default() && status.mark.is_none();
            // A sequencer that is far behind may list none of today's, so it only adds to those that we know.
            let mut members = status.ledger.view.members.clone();
            if status.standing != Standing::Leader {
                let unlisted = |known: &&Member| status.ledger.view.member(known.id).is_none();
                members.extend(self.members.iter().filter(unlisted).cloned());
            }
            self.set_members(members, cx);
        } else if status.standing == Standing::Leader && self.books().is_some_and(|(at, _)| at == status.committed) {
            self.set_members(status.ledger.view.members.clone(), cx);
        }
        note(&mut self.sequencers, from, round, status);
    }

    fn set_members(&mut self, members: Vec<Member>, cx: &mut Context<NoJob>) {
        if members != self.members {
            self.members = members;
            cx.members = Some(self.reachable().cloned().collect());
        }
    }

    /// The members, the [others](Self::ask_also), and any sequencer that is newer than the members: their list may be a
    /// deposed leader's.
    fn reachable(&self) -> impl Iterator<Item = &Member> {
        let lacks = |list: &[Member], node: &Member| list.iter().all(|member| member.id != node.id);
        let is_newer = move |node: &&Member| lacks(&self.others, node) && admits(&self.members, node.id, node.role);
        let unlisted = self.contacts.iter().filter(is_newer).chain(&self.others);
        self.members.iter().chain(unlisted.filter(move |node| lacks(&self.members, node)))
    }

    /// Asks these nodes too, whoever the members are said to be. Returns whether that is a change.
    pub(crate) fn ask_also<'a>(&mut self, nodes: impl Iterator<Item = &'a Member>, cx: &mut Context<NoJob>) -> bool {
        let before = std::mem::replace(&mut self.others, nodes.cloned().collect());
        let is_change = before != self.others;
        if is_change {
            cx.members = Some(self.reachable().cloned().collect());
        }
        is_change
    }

    /// Tells the sequencers of a commit that was seen on an earlier visit.
    pub(crate) fn remember(&mut self, mark: Option<LastSeen>) {
        self.mark = mark;
    }

    /// The mark that it was told to remember.
    pub(crate) fn mark(&self) -> Option<&LastSeen> {
        self.mark.as_ref()
    }

    /// The id of this round's questions.
    pub(crate) fn round(&self) -> u64 {
        self.round
    }

    /// Whether an answer to that round still counts.
    pub(crate) fn is_fresh(&self, round: u64) -> bool {
        self.rounds.contains_key(&round)
    }

    pub(crate) fn members(&self) -> &[Member] {
        &self.members
    }

    /// A member's name for people.
    pub(crate) fn name(&self, id: NodeId) -> String {
        let member = self.reachable().find(|member| member.id == id);
        member.map_or_else(|| format!("node {id}"), |member| member.name.clone())
    }

    /// A store's name and how much it has copied, which changes for as long as a copy advances.
    pub(crate) fn describe_copier(&self, id: NodeId) -> String {
        match self.store(id) {
            Some(status) => format!("{} ({} kB)", self.name(id), status.copied_bytes / 1000),
            None => format!("{} (not answering)", self.name(id)),
        }
    }

    /// The most advanced books heard of. They are committed, but may be out of date.
    pub(crate) fn books(&self) -> Option<(Position, &Ledger)> {
        self.books.as_ref().map(|(position, ledger)| (*position, ledger))
    }

    /// The leader, once its status is sure to show all that was committed before this survey began.
    ///
    /// A deposed leader would make a procedure take a stale view for its goal. So a majority must be in the
    /// leader's term, and the leader must have committed all that its log held when it first answered.
    pub(crate) fn leader(&self) -> Option<(NodeId, &Status)> {
        self.elected().filter(|(_, leader)| leader.committed >= self.log_end.1)
    }

    /// The leader that a majority follows. Its commits may lag, so only [`Self::leader`] has a view to act on.
    pub(crate) fn elected(&self) -> Option<(NodeId, &Status)> {
        let (term, _) = self.log_end;
        let votes = |status: &Status| {
            (status.ledger.view.generation, status.term) == term
                && matches!(status.standing, Standing::Leader | Standing::Follower)
        };
        let (&id, (_, leader)) =
            self.sequencers.iter().find(|(_, (_, status))| status.standing == Standing::Leader && votes(status))?;
        let voters = || leader.replicas.iter().filter(|replica| replica.voter);
        let agreeing = voters().filter(|voter| self.sequencer(voter.node).is_some_and(votes)).count();
        (2 * agreeing > voters().count()).then_some((id, leader))
    }

    /// Has it believe a leader of an earlier term than one that it has seen, as it must if the disks have gone back since.
    /// That leader still needs a majority of fresh answers.
    pub(crate) fn forget_leaders(&mut self) {
        self.log_end = Default::default();
    }

    /// The view according to the [leader](Self::leader).
    pub(crate) fn view(&self) -> Option<&View> {
        self.leader().map(|(_, status)| &status.ledger.view)
    }

    pub(crate) fn sequencer(&self, id: NodeId) -> Option<&Status> {
        self.sequencers.get(&id).map(|(_, status)| status)
    }

    pub(crate) fn store(&self, id: NodeId) -> Option<&StoreStatus> {
        self.stores.get(&id).map(|(_, status)| status)
    }

    pub(crate) fn signer(&self, id: NodeId) -> Option<&Pong> {
        self.signers.get(&id).map(|(_, pong)| pong)
    }

    /// Sends an order. A refusal ends the procedure; other answers show up in [`Self::take_outcome`].
    pub(crate) fn order(&self, to: NodeId, action: Action, cx: &mut Context<NoJob>) {
        cx.send(to, Order { id: self.round, action });
    }

    /// Proposes a command that was worked out from [`Self::view`]. It is dropped if a later one conflicts with it.
    pub(crate) fn propose(&self, command: Command, cx: &mut Context<NoJob>) {
        if let Some((leader, status)) = self.leader() {
            self.order(leader, Action::Propose { version: status.ledger.view.version, command }, cx);
        }
    }

    pub(crate) fn take_outcome(&mut self) -> Option<Outcome> {
        self.outcome.take()
    }

    pub(crate) fn take_refusal(&mut self) -> Option<String> {
        self.refusal.take()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::fixture;

    #[test]
    fn a_deposed_leader_does_not_hide_a_sequencer_that_joined_since() {
        let (view, mut cx) = (fixture::view(1), Context::new(1));
        let mut members = view.members.clone();
        members[0].id = NodeId(13);
        let mut survey = Survey::new(members);
        let stale = crate::fixture::leader_status(NodeId(2), view);
        survey.handle_status(NodeId(2), 0, stale, &mut cx);
        assert!(cx.members.take().unwrap().iter().any(|member| member.id == NodeId(13)));
        survey.begin_round(&mut cx);
        assert!(cx.messages.iter().any(|(to, _)| to.node == NodeId(13)));
    }
}
