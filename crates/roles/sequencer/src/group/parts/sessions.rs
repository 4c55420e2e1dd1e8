//! Which incarnation of each peer we are talking to, and what each has told us of itself.
//!
//! A report counts only if it names our own incarnation and the peer has synced it. The peer has then shut out all
//! that we were before, for good, so the report covers everything that it ever did together with them.

use crate::Context;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_protocol::message::peer::{ArchiveEnd, Archiving, Hello, Report};
use tallow_protocol::{Clocks, Edition, Incarnation, Incarnations, Mark, NodeId, Peer, Role, View};

const GREETING_PERIOD: Duration = Duration::from_millis(250);
/// The period while this node is waiting to rejoin.
const GREETING_PERIOD_EAGER: Duration = Duration::from_millis(50);
/// How long a peer counts as being in contact, and its clocks are used, after its last hello.
pub(in crate::group) const CONTACT_LIFE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(in crate::group) struct Sessions {
    id: NodeId,
    /// This process. It is superseded if `known` has a higher one for this node.
    pub own: Incarnation,
    pub known: Incarnations,
    peers: BTreeMap<NodeId, Session>,
    /// Whose hellos to answer once the disk records `known`.
    answers: BTreeSet<Peer>,
    /// When we last greeted, and in which second of the wall clock.
    greeted_at: Option<(Duration, u64)>,
    /// What its hellos say of its own disk.
    is_short_of_room: bool,
    /// The newest view that we or a peer have.
    pub directory: View,
}

#[derive(Debug, Default)]
struct Session {
    report: Option<Report>,
    /// When we last had a hello from it.
    heard_at: Option<Duration>,
    /// The latest [`Hello::sent_at`] among them.
    sent_at: Option<u64>,
    /// What its clocks showed in the last one that was known to be recent, and when we had that.
    clocks: Option<(Clocks, Duration)>,
    /// Of the newest view that it knows of.
    edition: Option<Edition>,
    /// What it said of the archive in that same recent hello.
    archiving: Archiving,
    /// What it last said of its disk.
    is_short_of_room: bool,
    /// The end of its log in the first such hello. Whatever it has appended since is younger than this process.
    first_head: Option<Mark>,
}

impl Sessions {
    pub fn new(id: NodeId, known: Incarnations, view: &View) -> Self {
        let (peers, answers) = Default::default();
        Self {
            id,
            own: known.of(id),
            known,
            peers,
            answers,
            greeted_at: None,
            is_short_of_room: false,
            directory: view.clone(),
        }
    }

    pub fn is_superseded(&self) -> bool {
        self.known.of(self.id) != self.own
    }

    /// Takes an incarnation above all that are known of this node. The peers must report again.
    pub fn supersede(&mut self, cx: &mut Context) {
        self.own = self.known.of(self.id).superseding(&mut cx.random);
        self.known.raise(self.id, self.own);
        self.peers.values_mut().for_each(|session| session.report = None);
        self.greeted_at = None;
    }

    /// Takes note of an incarnation, and says whether it is higher than any before.
    pub fn raise(&mut self, node: NodeId, incarnation: Incarnation) -> bool {
        let is_higher = self.known.raise(node, incarnation);
        if is_higher {
            self.peers.remove(&node);
        }
        is_higher
    }

    /// The latest report of each peer's present incarnation.
    pub fn reports(&self) -> impl Iterator<Item = (NodeId, &Report)> {
        self.peers.iter().filter_map(|(node, session)| Some((*node, session.report.as_ref()?)))
    }

    /// What the peer's clocks last showed and how long ago, if we heard lately.
    pub fn clocks(&self, node: NodeId, now: Duration) -> Option<(Clocks, Duration)> {
        let (clocks, at) = self.peers.get(&node)?.clocks?;
        (now < at + CONTACT_LIFE).then(|| (clocks, now - at))
    }

    /// What the peer has lately said of the archive.
    pub fn archiving(&self, node: NodeId, now: Duration) -> Archiving {
        self.clocks(node, now).map_or(Archiving::Quiet, |_| self.peers[&node].archiving)
    }

    pub fn is_short_of_room(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|session| session.is_short_of_room)
    }

    /// Has a change told at once. Like disks fill together, and by old hellos each leader would hand over to the last.
    pub fn note_own_room(&mut self, is_short: bool) {
        if std::mem::replace(&mut self.is_short_of_room, is_short) != is_short {
            self.greeted_at = None;
        }
    }

    /// The end of the archive as the peer last told it, if the peer wrote that while this process was listening.
    ///
    /// An end that merely advances does not show that, since a write can be in the bucket long before its writer hears so.
    pub fn witnessed_end(&self, node: NodeId) -> Option<ArchiveEnd> {
        let session = self.peers.get(&node)?;
        let (Archiving::Leading { end, .. }, first) = (session.archiving, session.first_head?) else { return None };
        end.filter(|end| end.mark > first)
    }

    /// Whether these are two nodes that are not known to share a zone.
    pub fn are_apart(&self, one: NodeId, other: NodeId) -> bool {
        let members = self.directory.member(one).zip(self.directory.member(other));
        one != other && members.is_none_or(|(one, other)| one.zone != other.zone)
    }

    pub fn hears_another_zone(&self, now: Duration) -> bool {
        self.peers.keys().any(|node| self.hears(*node, now) && self.are_apart(*node, self.id))
    }

    pub fn hears(&self, node: NodeId, now: Duration) -> bool {
        self.peers.get(&node).and_then(|session| session.heard_at).is_some_and(|at| now < at + CONTACT_LIFE)
    }

    pub fn follow_view(&mut self, view: &View) {
        if view.edition() > self.directory.edition() {
            self.directory.clone_from(view);
        }
    }

    /// Takes in a hello whose incarnations have been [noted](Self::raise).
    pub fn handle_hello(&mut self, from: Peer, hello: Hello, now: Duration) {
        // A peer that our view does not list hears from us only in answers. It must learn that we have started again,
        // and that we need its view.
        let has_news = hello.incarnations.of(self.id) < self.own || hello.edition > self.directory.edition();
        if hello.wants_answer || has_news {
            self.answers.insert(from);
        }
        if hello.incarnation == self.known.of(from.node) {
            let session = self.peers.entry(from.node).or_default();
            (session.heard_at, session.edition) = (Some(now), Some(hello.edition));
            session.sent_at = session.sent_at.max(Some(hello.sent_at));
            // A hello can wait in a socket for minutes, and its uptime would then pass for a reboot.
            let echo = hello.echo.filter(|_| hello.incarnations.of(self.id) == self.own);
            if echo.is_some_and(|echo| now.saturating_sub(Duration::from_millis(echo)) < CONTACT_LIFE) {
                session.clocks = Some((hello.clocks, now));
                (session.archiving, session.is_short_of_room) = (hello.archiving, hello.is_short_of_room);
                session.first_head.get_or_insert(hello.report.history.head());
            }
            if hello.is_synced && hello.incarnations.of(self.id) == self.own {
                session.report = Some(hello.report);
            }
        }
    }

    /// Who is due a hello, and whether it should answer. `is_synced` is whether the disk records `known`.
    pub fn take_due(&mut self, is_eager: bool, is_synced: bool, cx: &Context) -> Vec<(Peer, bool)> {
        let mut due: Vec<_> = self.answers.extract_if(.., |_| is_synced).map(|to| (to, false)).collect();
        let period = if is_eager { GREETING_PERIOD_EAGER } else { GREETING_PERIOD };
        // Log time counts whole seconds, so the leader should hear at once when ours turns.
        let second = cx.wall_clock.as_secs();
        if self.greeted_at.is_none_or(|(at, then)| cx.now >= at + period || then != second) {
            self.greeted_at = Some((cx.now, second));
            let lacks_report = |node| self.peers.get(&node).is_none_or(|session| session.report.is_none());
            let peers = self.directory.members_with(Role::Sequencer).filter(|peer| peer.id != self.id);
            due.extend(peers.map(|peer| (Peer::dialled(peer.id), is_eager || lacks_report(peer.id))));
        }
        due
    }

    pub fn greet(
        &self,
        (to, wants_answer): (Peer, bool),
        is_synced: bool,
        report: Report,
        silences: Vec<(NodeId, u64)>,
        archiving: Archiving,
        cx: &mut Context,
    ) {
        let edition = self.directory.edition();
        let is_behind = self.peers.get(&to.node).and_then(|session| session.edition).is_some_and(|it| it < edition);
        let hello = Hello {
            bank: self.directory.charter.bank,
            incarnation: self.own,
            incarnations: self.known.clone(),
            is_synced,
            is_in_contact: self.hears(to.node, cx.now),
            wants_answer,
            clocks: Clocks::new(cx.wall_clock, cx.uptime),
            sent_at: cx.now.as_millis() as u64,
            echo: self.peers.get(&to.node).and_then(|session| session.sent_at),
            silences,
            archiving,
            is_short_of_room: self.is_short_of_room,
            report,
            edition,
            view: is_behind.then(|| Box::new(self.directory.clone())),
        };
        cx.reply(to, Box::new(hello));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::{History, Message, Term, fixture};

    const LEADER: NodeId = NodeId(1);

    /// A log of one term, with this many entries.
    fn history(entries: u8) -> History {
        let mut history = History::default();
        (1..=entries).for_each(|at| history.push((at == 1).then_some(Term { number: 1, ..Term::default() }), [at; 16]));
        history
    }

    /// Has the follower hear from a leader whose log and archive end there. Returns how far it has witnessed the archive.
    fn hear(follower: &mut Sessions, log: u8, archived: u8) -> Option<u64> {
        let (leader, mut cx) = (Sessions::new(LEADER, Incarnations::default(), &fixture::view(1)), Context::new(1));
        let report = Report { history: history(log), ..Report::default() };
        let end = Some(ArchiveEnd { mark: history(archived).head(), spent: 0, at_risk: Some(8) });
        let archiving = Archiving::Leading { end, is_stuck: false };
        leader.greet((Peer::dialled(follower.id), false), true, report, Vec::new(), archiving, &mut cx);
        let Some((_, Message::Hello(hello))) = cx.messages.pop() else { panic!("it sent no hello") };
        follower.handle_hello(Peer::dialled(LEADER), Hello { echo: Some(0), ..*hello }, Duration::ZERO);
        follower.witnessed_end(LEADER).map(|end| end.mark.position)
    }

    #[test]
    fn a_process_witnesses_no_object_whose_write_may_have_been_under_way_at_its_start() {
        let mut follower = Sessions::new(NodeId(2), Incarnations::default(), &fixture::view(1));
        assert_eq!(hear(&mut follower, 9, 5), None);
        assert_eq!(hear(&mut follower, 12, 9), None, "the bucket may have had that object before the first hello");
        assert_eq!(hear(&mut follower, 12, 10), Some(10));
    }
}
