//! Which life of each peer we are talking to.
//!
//! A promise can outlive the disk that backed it, in a message that is still in flight. So each Raft message names
//! the lives of both ends, and only the current ones count. A life is accepted when it echoes our challenge, and
//! the challenge then changes, so a delayed hello cannot bring back a life that has ended. No clock is involved.

use crate::Context;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::peer::{Boot, Descent, Hello, LogId, Report};
use tallow_protocol::{Clocks, Fingerprint, Member, NodeId, Peer, Position, Role, View};

const GREETING_PERIOD: Duration = Duration::from_millis(250);
/// The period while this node is waiting to rejoin.
const GREETING_PERIOD_EAGER: Duration = Duration::from_millis(50);
/// How long a reading of a peer's clock is used.
const CLOCK_LIFE: Duration = Duration::from_secs(2);

#[derive(Debug)]
pub(super) struct Sessions {
    id: NodeId,
    bank: Fingerprint,
    pub boot: Boot,
    pub descent: Descent,
    peers: BTreeMap<NodeId, Session>,
    /// Hellos to answer: to whom, the challenge to echo, and whether we want an answer in turn.
    answers: Vec<(Peer, u64, bool)>,
    /// When we last greeted, and in which second of the wall clock.
    greeted_at: Option<(Duration, u64)>,
    /// The sequencers in the newest view that we or a peer have, and its version.
    pub directory: (Position, Vec<Member>),
}

#[derive(Debug)]
struct Session {
    boot: Option<Boot>,
    /// That life's lineage, and the furthest term and entry that it has reported.
    lineage: Option<(u64, (u64, LogId))>,
    /// A later life that claims to continue some other.
    disputed: Option<Boot>,
    challenge: u64,
    /// Its latest report since it fenced our earlier lives.
    report: Option<Report>,
    /// What its clocks showed, and when we heard.
    clock: Option<(Clocks, Duration)>,
}

impl Sessions {
    pub fn new(id: NodeId, descent: Descent, view: &View, cx: &mut Context) -> Self {
        let (bank, boot, directory) = (view.charter.bank, cx.random.u64(..), (view.version, sequencers(view)));
        Self { id, bank, boot, descent, peers: BTreeMap::new(), answers: Vec::new(), greeted_at: None, directory }
    }

    pub fn boot_of(&self, node: NodeId) -> Option<Boot> {
        self.peers.get(&node)?.boot
    }

    pub fn reports(&self) -> BTreeMap<NodeId, Report> {
        self.peers.iter().filter_map(|(node, session)| Some((*node, session.report.clone()?))).collect()
    }

    /// What the peer's clocks last showed and how long ago, if we heard lately.
    pub fn clocks(&self, node: NodeId, now: Duration) -> Option<(Clocks, Duration)> {
        let (clocks, at) = self.peers.get(&node)?.clock?;
        (now < at + CLOCK_LIFE).then(|| (clocks, now - at))
    }

    pub fn follow_view(&mut self, view: &View) {
        if view.version > self.directory.0 {
            self.directory = (view.version, sequencers(view));
        }
    }

    /// Returns whether this began a new life of the peer. If so, the caller fences the earlier ones at once.
    pub fn handle_hello(&mut self, from: Peer, hello: Hello, cx: &mut Context) -> bool {
        if hello.bank != self.bank || from.node == self.id {
            return false;
        }
        let session = self.peers.entry(from.node).or_insert_with(|| Session::new(cx));
        let (Descent { lineage, is_resumed }, reach) = (hello.descent, (hello.report.term, hello.report.last));
        // A lineage that has gone further than the one we know is a later one, whose start we missed.
        let is_superseded =
            session.lineage.is_some_and(|(known, known_reach)| known != lineage && known_reach >= reach);
        let is_disputed = is_resumed && session.boot != Some(hello.boot) && is_superseded;
        if is_disputed {
            session.disputed = Some(hello.boot);
        }
        let is_new = session.boot != Some(hello.boot) && hello.echo == Some(session.challenge) && !is_disputed;
        if is_new {
            *session = Session { boot: Some(hello.boot), lineage: Some((lineage, reach)), ..Session::new(cx) };
        }
        let is_settled = session.boot == Some(hello.boot) && hello.accepted == Some(self.boot);
        if is_settled {
            session.lineage = session.lineage.max(Some((lineage, reach)));
            session.report = Some(hello.report);
            session.clock = Some((hello.clocks, cx.now));
        }
        if hello.version > self.directory.0 {
            self.directory = (hello.version, hello.sequencers);
        }
        if hello.wants_answer || !is_settled {
            self.answers.push((from, hello.challenge, !is_settled));
        }
        is_new
    }

    /// Answers hellos, and greets every peer if that is due.
    pub fn greet(&mut self, is_eager: bool, report: impl Fn() -> Report, cx: &mut Context) {
        for (to, echo, wants_answer) in std::mem::take(&mut self.answers) {
            self.send(to, Some(echo), wants_answer, report(), cx);
        }
        let period = if is_eager { GREETING_PERIOD_EAGER } else { GREETING_PERIOD };
        // Log time counts whole seconds, so the leader should hear at once when ours turns.
        let second = cx.wall_clock.as_secs();
        if self.greeted_at.is_none_or(|(at, then)| cx.now >= at + period || then != second) {
            self.greeted_at = Some((cx.now, second));
            let peers: Vec<NodeId> = self.directory.1.iter().map(|peer| peer.id).filter(|&id| id != self.id).collect();
            for node in peers {
                let wants_answer = self.peers.get(&node).is_none_or(|session| session.report.is_none());
                self.send(Peer::dialled(node), None, wants_answer, report(), cx);
            }
        }
    }

    fn send(&mut self, to: Peer, echo: Option<u64>, wants_answer: bool, report: Report, cx: &mut Context) {
        let session = self.peers.entry(to.node).or_insert_with(|| Session::new(cx));
        let hello = Hello {
            bank: self.bank,
            boot: self.boot,
            descent: self.descent,
            disputed: session.disputed,
            challenge: session.challenge,
            echo,
            accepted: session.boot,
            wants_answer,
            clocks: Clocks::new(cx.wall_clock, cx.uptime),
            report,
            version: self.directory.0,
            sequencers: self.directory.1.clone(),
        };
        cx.reply(to, Box::new(hello));
    }
}

impl Session {
    fn new(cx: &mut Context) -> Self {
        Self { boot: None, lineage: None, disputed: None, challenge: cx.random.u64(..), report: None, clock: None }
    }
}

fn sequencers(view: &View) -> Vec<Member> {
    view.members_with(Role::Sequencer).cloned().collect()
}
