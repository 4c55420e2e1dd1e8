//! Carries out what Raft has decided: entries to the log and the disk, commits to the state, messages to peers.

use super::parts::output::{Outgoing, Writing, drop_superseded};
use super::parts::rejoin::Phase;
use super::{Group, wire};
use crate::job::{Job, Work};
use crate::log::{self, Log, Promises, Spares, Tail, Trust};
use crate::{Context, Error};
use raft::eraftpb::{Entry, Message};
use std::time::Duration;
use tallow_protocol::message::peer::{self, LogEntry, Payload, Step};
use tallow_protocol::{ChainHash, Position, Term};

impl Group {
    /// Begins the end of a turn.
    pub fn tick(&mut self, cx: &mut Context) -> Result<(), Error> {
        self.advance_clock(cx.now);
        self.advance()?;
        self.enter_generation(cx)?;
        if matches!(self.rejoining.phase, Phase::Waiting(_)) {
            self.try_to_join(cx);
        }
        self.review_missing();
        // A rival that has fallen silent must not let a waiting sequencer in.
        if !matches!(self.rejoining.phase, Phase::Waiting(_)) {
            self.generations.rivals.expire(self.clock.awake());
        }
        let is_outrun = self.state.position() > self.durable();
        if let Some(writing) = self.output.writing.as_mut().filter(|_| is_outrun) {
            writing.outrun_at.get_or_insert(cx.now);
        }
        self.run_timers(cx);
        Ok(())
    }

    /// Finishes a turn: starts a write if there is anything to write, and sends what may be sent.
    pub fn flush(&mut self, cx: &mut Context) -> Result<(), Error> {
        self.advance()?;
        if self.is_elected() {
            self.choose_learners()?;
            self.fill_windows(cx.now);
        }
        if !self.writer.is_busy() && self.is_unwritten() {
            let (promised, batch, committed) = (self.promised(), self.output.batch, self.state.id);
            let (promises, bytes, prompt_since) =
                (promised.0.clone(), self.log().unwritten_bytes(), self.clock.prompt());
            let settled = self.generations.settled.as_ref().unwrap_or(&self.state);
            let write = self.writer.start(self.node.log_mut(), settled, promised, &mut cx.random);
            self.output.writing =
                Some(Writing { batch, committed, promises, since: cx.now, prompt_since, bytes, outrun_at: None });
            cx.spawn(Job(Work::Write(Box::new(write))));
        }
        self.send(cx);
        self.sessions.follow_view(self.state.view());
        let is_waiting = matches!(self.rejoining.phase, Phase::Waiting(_));
        let is_synced = self.output.synced.incarnations == self.sessions.known;
        self.sessions.note_own_room(self.is_short_of_room(self.id));
        let due = self.sessions.take_due(is_waiting, is_synced, cx);
        due.into_iter().for_each(|to| {
            self.sessions.greet(to, is_synced, self.report(), self.silences(cx.now), self.archiving(), cx)
        });
        Ok(())
    }

    pub fn handle_written(&mut self, tail: Tail, now: Duration) {
        self.output.write_time = self.write_age(now);
        self.writer.handle_written(tail, self.node.log_mut());
        let writing = self.output.writing.take().expect("a write was under way");
        self.advance_clock(now);
        self.pings.note_write(now);
        self.output.syncs.note_write(writing.bytes, self.clock.waited_since(writing.since, writing.prompt_since));
        let Writing { batch, committed, promises, .. } = writing;
        (self.output.committed_synced, self.output.synced) = (committed.position, promises);
        self.release(batch);
        self.node.note_synced_through(committed);
    }

    /// About how much log it has applied since it started.
    pub fn applied_bytes(&self) -> u64 {
        self.output.applied_bytes
    }

    /// Whether anything is not on the disk yet.
    pub fn is_syncing(&self) -> bool {
        self.writer.is_busy() || self.is_unwritten()
    }

    /// Whether the disk records that the membership is committed. Other commits are not worth a write of their own,
    /// but a node that forgot this one would wait for a report from a voter that is gone.
    pub fn is_membership_synced(&self) -> bool {
        self.output.committed_synced >= self.state.membership_since
    }

    /// Whether it may restart into another program. Not between entering a generation and noting its first commit in the
    /// marker: nothing would vouch for the bank afterwards, and it would take another recovery.
    pub fn may_switch(&self) -> bool {
        self.is_serving() && !(self.rejoining.vouches && self.writer.noted == Trust::Disk)
    }

    /// How long the write under way has taken so far.
    pub fn write_age(&self, now: Duration) -> Duration {
        self.output.writing.as_ref().map_or(Duration::ZERO, |writing| now - writing.since)
    }

    /// How long a write takes, going by the last one and the one under way.
    pub(super) fn write_time(&self, now: Duration) -> Duration {
        self.output.write_time.max(self.write_age(now))
    }

    /// How long a write takes however little it holds.
    pub(super) fn sync_time(&self) -> Duration {
        let under_way =
            self.output.writing.as_ref().map(|it| (it.bytes, self.clock.waited_since(it.since, it.prompt_since)));
        let (bytes, age) = under_way.unwrap_or_default();
        self.output.syncs.time(bytes, age)
    }

    /// For how long the write under way has been behind what is committed.
    pub fn outrun_for(&self, now: Duration) -> Duration {
        self.output.writing.as_ref().and_then(|writing| writing.outrun_at).map_or(Duration::ZERO, |at| now - at)
    }

    /// The committed position that is also on our own disk.
    pub fn durable(&self) -> Position {
        self.node.durable()
    }

    /// The log and its spare files, and whether files may be deleted: not while any could be the last good copy.
    pub fn files(&mut self) -> (&mut Log, &mut Spares, bool) {
        let log = self.node.log_mut();
        let may_delete = self.rejoining.lost.is_none() && self.writer.is_settled(log);
        (log, &mut self.writer.spares, may_delete)
    }

    pub fn tidying_failure(&self) -> Option<&str> {
        self.writer.spares.failure()
    }

    pub fn start_loads(&mut self, cx: &mut Context) {
        self.node.log_mut().start_loads(&self.writer.disk, cx);
    }

    /// What the next frame should say, and what the marker may say of it.
    fn promised(&self) -> (Promises, Trust) {
        let promises = Promises {
            term: self.term(),
            vote: self.node.vote(),
            lost: self.rejoining.lost,
            incarnations: self.sessions.known.clone(),
            missing: self.missing.lasting(),
            successors: self.missing.successors.clone(),
            lineage: self.generations.lineage.clone(),
            fence: self.generations.fence,
            unheard: self.rejoining.unheard.clone(),
        };
        let trust = if self.rejoining.vouches { Trust::Bank } else { Trust::Disk };
        (
            promises,
            if self.rejoining.phase == Phase::CaughtUp || self.rejoining.has_marker { trust } else { Trust::None },
        )
    }

    fn is_unwritten(&self) -> bool {
        let committed = self.output.writing.as_ref().map_or(self.output.committed_synced, |it| it.committed.position);
        self.writer.is_behind(self.log(), &self.promised()) || committed < self.state.membership_since
    }

    /// Takes all that Raft has ready.
    pub(super) fn advance(&mut self) -> Result<(), Error> {
        loop {
            if self.node.has_ready() {
                self.take_batch();
            }
            self.advance_hold()?;
            self.commit_as_local_follower();
            self.apply()?;
            self.reach_generation()?;
            if matches!(self.rejoining.phase, Phase::CatchingUp(floor) if self.log().last() >= floor) {
                tracing::info!(position = self.log().last().position, "caught up");
                (self.rejoining.phase, self.rejoining.lost) = (Phase::CaughtUp, None);
            }
            // A recovery that is not finished may yet be abandoned, and the loss that it accepted with it.
            self.rejoining.vouches |= self.rejoining.phase == Phase::CaughtUp && self.is_serving();
            if !self.is_syncing() {
                self.release(self.output.batch);
            }
            if !self.node.has_ready() {
                self.node.note_applied(self.state.position());
                return Ok(());
            }
        }
    }

    pub(super) fn take_batch(&mut self) {
        let mut ready = self.node.ready();
        self.output.batch = ready.number();
        if !ready.snapshot().is_empty() {
            let (encoded, former) = (ready.snapshot().data.clone(), self.state.as_former(self.log()));
            self.state = borsh::from_slice(&encoded).expect("the snapshot was decoded when it arrived");
            self.generations.settled = None;
            tracing::info!(position = self.state.position(), "replacing the log with the leader's snapshot");
            self.node.log_mut().replace(former, &self.state, encoded);
        }
        ready.take_entries().into_iter().for_each(|entry| self.take_entry(entry));
        for message in ready.take_messages() {
            let mut message = self.outgoing(message);
            if let Step::Heartbeat { unheard_millis, .. } = &mut message.step {
                *unheard_millis = self.unheard_for().as_millis().try_into().unwrap_or(u16::MAX);
            }
            self.replication.note_sent(message.to, message.term, &mut message.step);
            self.output.free.push(message);
        }
        for message in ready.take_persisted_messages() {
            let message = self.outgoing(message);
            if let Step::Appended(position) = message.step {
                self.output.acknowledged = (message.term, position);
            }
            match message.step {
                // These promise nothing, so a slow disk need not make us look dead or hold up read indexes.
                Step::HeartbeatReply(_) | Step::RequestVote { trial: true, .. } | Step::Vote { trial: true, .. } => {
                    self.output.free.push(message);
                }
                _ => self.output.held.push_back((ready.number(), message)),
            }
        }
        self.node.note_appended(ready);
    }

    /// The library's message, which tells of no more commits than are [known](Self::known_commit).
    fn outgoing(&self, mut message: Message) -> Outgoing {
        if message.commit > self.known_commit() {
            (message.commit, message.commit_term) = (self.settled().id.position, self.settled().id.term);
        }
        Outgoing::new(message, self.log())
    }

    /// Puts an entry in the log. One that we have appended as the leader is hashed onto the chain here.
    fn take_entry(&mut self, entry: Entry) {
        let (term, after) = (entry.term, entry.index - 1);
        assert!(after >= self.state.position(), "a committed entry is never replaced");
        let entry = match wire::entry_from_raft(entry) {
            (payload, Some(hash)) => LogEntry { term, payload, hash },
            (payload, None) => {
                let opening =
                    Term { generation: self.generations.lineage.generation, number: term, nonce: self.term_nonce };
                let payload = if payload == Payload::Empty { Payload::Opening(opening) } else { payload };
                self.begin_hold(after + 1, &payload);
                LogEntry::after(self.log().hash(after).expect("the end of the log is in memory"), term, payload)
            }
        };
        self.node.log_mut().append(after, [entry]);
    }

    /// Applies every committed entry. The library would wait for our own disk, but a quorum already has them.
    fn apply(&mut self) -> Result<(), Error> {
        while self.state.position() < self.node.committed().min(self.log().last().position) {
            let entry = self.node.log().entries_after(self.state.position()).next().expect("it is in the log");
            self.state.apply(entry)?;
            self.generations.settled = None;
            self.output.applied_bytes += log::weight(entry) as u64;
            if matches!(entry.payload, Payload::Membership(_) | Payload::Recovery(_)) {
                self.node.configure(&self.state.membership);
            }
        }
        Ok(())
    }

    /// Notes that every batch up to this one is on the disk.
    fn release(&mut self, batch: u64) {
        self.node.note_synced(batch);
        while let Some((_, message)) = self.output.held.pop_front_if(|(waits_for, _)| *waits_for <= batch) {
            self.output.free.push(message);
        }
    }

    fn send(&mut self, cx: &mut Context) {
        drop_superseded(&mut self.output.free);
        for Outgoing { to, term, step, hash } in std::mem::take(&mut self.output.free) {
            cx.reply(self.output.way(to, &step), self.envelope(term, step, hash));
        }
    }

    pub(super) fn envelope(&self, term: u64, step: Step, hash: Option<ChainHash>) -> peer::Raft {
        peer::Raft { incarnations: self.sessions.known.clone(), generation: self.generation(), term, step, hash }
    }
}
