//! Hands Raft's messages to the library, once they have passed the group's own checks.

use super::Group;
use super::forks::Finding;
use super::wire;
use crate::Context;
use crate::log::Loaded;
use std::time::Duration;
use tallow_protocol::message::peer::{self, Step};
use tallow_protocol::{NodeId, Peer};

impl Group {
    pub fn handle_raft(&mut self, peer: Peer, message: peer::Raft, cx: &mut Context) {
        let from = peer.node;
        self.advance_clock(cx.now);
        // Only a hello shows whether another generation is a rival, whose word on incarnations counts for nothing.
        if !self.generations.lineage.includes(message.generation) {
            return;
        }
        self.note_incarnations(&message.incarnations, cx);
        let ends = [(from, self.sessions.known.of(from)), (self.id, self.sessions.own)];
        let is_current = ends.iter().all(|&(node, incarnation)| message.incarnations.of(node) == incarnation);
        let takes_part = message.generation == self.generation() && self.standing().takes_part();
        if !is_current || !takes_part || !self.admits(from, message.term, &message.step, cx) {
            return;
        }
        if matches!(message.step, Step::Append { .. } | Step::Snapshot(_)) {
            self.output.feeder = Some(peer);
        }
        match message.step {
            Step::Ping { sent_micros, complains, floor } => {
                self.pings.note_floor(from, floor.into());
                self.handle_ping(peer, message.term, sent_micros, complains, cx);
            }
            Step::Pong { sent_micros, write_millis, .. } => {
                let (sent_at, write_time) =
                    (Duration::from_micros(sent_micros), Duration::from_millis(write_millis.into()));
                self.pings.note_answer(from, message.term, sent_at, write_time, cx.now);
            }
            Step::Deputing(step) => self.handle_deputing(from, step, message.hash, cx.now),
            Step::Append { .. } if self.is_disk_behind() || self.has_no_room() => {}
            Step::HeartbeatReply(round) if message.term == self.term() && self.is_elected() => {
                self.handle_heartbeat_reply(from, round, cx.now);
            }
            _ => self.step(from, message, cx),
        }
    }

    fn step(&mut self, from: NodeId, peer::Raft { term, mut step, hash, .. }: peer::Raft, cx: &mut Context) {
        let (promised, last) = ((self.term(), self.node.vote()), self.last());
        let feeds = matches!(step, Step::Append { .. } | Step::Snapshot(_));
        // The check reads the log, and what is waiting to be sent gets its hashes before the log can change.
        if (feeds || last != self.log().last()) && self.node.has_ready() {
            self.take_batch();
        }
        match self.check_chain(&mut step, hash) {
            Finding::Sound => {}
            _ if term < self.term() => return,
            Finding::Ahead => return,
            Finding::Amnesia => {
                tracing::error!(leader = %from, "this log has lost entries that this process acknowledged");
                return self.start_over(cx);
            }
            Finding::Fork if feeds && self.is_short_of_generation() => return self.set_log_aside(),
            Finding::Fork => {
                if feeds && self.forked_from.replace(from).is_none() {
                    tracing::error!(leader = %from, "refusing a leader whose log has forked from this one");
                }
                return;
            }
        }
        let is_worse_candidate =
            matches!(step, Step::RequestVote { trial: false, last: theirs, .. } if (theirs, from) < (last, self.id));
        let mut voters_last = None;
        if let Step::Vote { last, .. } = step {
            self.term_nonce = cx.random.u64(..);
            voters_last = Some(last).filter(|_| !self.is_elected());
        }
        let needs_no_answer = self.only_tells_of_commit(term, &step);
        if let Some(message) = wire::step_to_raft(from, self.id, term, step) {
            if needs_no_answer { self.node.step_unanswered(message) } else { self.node.step(message) }
        }
        if let Some(voters_last) = voters_last.filter(|_| self.is_elected()) {
            self.node.probe_after(from, voters_last);
        }
        if feeds && self.last() != last {
            self.forked_from = None;
        }
        if promised != (self.term(), self.node.vote()) && self.leader().is_none() {
            self.wait_for_election(cx);
        }
        let is_refused = term == self.term() && [0, self.id.0.into()].contains(&self.node.vote());
        if is_worse_candidate && is_refused && self.leader().is_none() {
            // That candidate should yield to us, and may wait for our vote in vain.
            self.election.stand(self.clock.awake());
        }
    }

    /// Whether an append only brings the news that all which we have acknowledged is committed. An answer would wake the
    /// leader for nothing. One that has missed the acknowledgement asks again, and that append is no news.
    fn only_tells_of_commit(&self, term: u64, step: &Step) -> bool {
        let Step::Append { after, committed, entries } = step else { return false };
        let is_news = self.node.committed() < after.position && after.position <= *committed;
        entries.is_empty() && is_news && self.output.acknowledged == (term, after.position)
    }

    pub fn handle_unreachable(&mut self, node: NodeId, cx: &mut Context) {
        self.advance_clock(cx.now);
        self.node.note_unreachable(node);
        self.suspect(node, cx);
    }

    pub fn handle_loaded(&mut self, loaded: Loaded, cx: &Context) {
        self.node.log_mut().handle_loaded(loaded, cx);
        if self.is_elected() {
            self.node.send_to_idle();
        }
    }
}
