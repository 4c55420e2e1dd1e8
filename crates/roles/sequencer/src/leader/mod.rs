//! What a sequencer does while it leads. A [`Leader`] lives for one term, from the commit of its first entry.
//!
//! A claim is checked against the end of the log and appended within one call, so no change of term can come
//! between the two, and a committed claim needs no further check by anyone.

mod chunk;
mod conflicts;
mod crowding;
mod filing;
mod inheritance;
mod read_indexes;
mod recent;
pub(crate) mod time;
mod timekeeper;
mod verdicts;

pub(crate) use read_indexes::read_index_reply;
pub(crate) use recent::Table;
pub(crate) use verdicts::Outbox;

use crate::archive_clock::ArchiveClock;
use crate::group::Group;
use crate::packed::Batch;
use crate::{Config, Context, encode};
use chunk::Chunk;
use conflicts::Conflicts;
use crowding::Crowding;
use read_indexes::ReadIndexes;
use recent::Recent;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use std::vec::Drain;
use tallow_protocol::message::claim::{ClaimChain, Claims, ReadIndex, Verdict, VerdictRun};
use tallow_protocol::message::local_follower::Deputing;
use tallow_protocol::message::sequencer_admin::{OrderReply, Outcome};
use tallow_protocol::{Claim, Command, Entry, Ledger, NodeId, Objection, Peer, Position, View};
use time::Pace;

/// An entry is closed once it is this large, so that followers and stores work on one while the next is sent.
const ENTRY_BYTES: usize = 128 << 10;
/// No request makes a claim nearly this large, and a much larger one could not be sent to a follower.
const CLAIM_BYTES_MAX: usize = tallow_protocol::message::BYTES_MAX / 2;
/// Beyond this many alarms that await a quorum, a claim that would raise one gets `Busy`.
const ALARMS_MAX: usize = 1 << 14;

#[derive(Debug)]
pub(crate) struct Leader {
    pub term: u64,
    /// Whether it has seen to [the words of operators](crate::orders::list_words).
    pub has_listed_words: bool,
    /// The books as of the end of the log.
    ledger: Ledger,
    recent: Recent,
    recent_bytes: usize,
    /// A claim that was read before this position is sent back, whatever its keys.
    read_min: Position,
    chunk: Chunk,
    batch: Batch,
    /// Who is waiting for which position to commit.
    waiters: VecDeque<(Position, Waiter)>,
    /// The verdicts of this turn that local followers are to give as well, by position, local follower and signer.
    deputed: BTreeMap<(Position, NodeId, NodeId), Vec<VerdictRun>>,
    /// Alarms, each with the round that must confirm that we still lead. A leader that has been deposed has not seen
    /// its successor issue coins, and would take them for forged.
    alarms: VecDeque<(u64, Peer, VerdictRun)>,
    /// The latest entry that notes an overdraft. Alarms wait for it too, so one that a signer has heard of is on record.
    overdraft_noted_at: Position,
    /// The size of each uncommitted entry, and their sum.
    uncommitted: VecDeque<(Position, usize)>,
    uncommitted_bytes: usize,
    uncommitted_bytes_max: usize,
    read_indexes: ReadIndexes,
    /// The last payout that was acknowledged when the treasury last showed a mark of this term.
    settled: u64,
    pace: Pace,
    conflicts: Conflicts,
    crowding: Crowding,
}

#[derive(Debug)]
enum Waiter {
    /// With when its claims arrived.
    Signer(Peer, VerdictRun, Duration),
    Operator(Peer, u64),
}

impl Leader {
    pub fn new(config: &Config, table: Table, group: &Group, cx: &Context) -> Self {
        let first = group.state().position();
        assert!(group.leads() && group.last().position == first, "nothing is appended before a leader is ready");
        let (recent, read_min) = inheritance::inherit(table, group.log());
        Self {
            term: group.term(),
            has_listed_words: false,
            ledger: group.state().ledger.clone(),
            recent,
            recent_bytes: config.recent_bytes,
            read_min,
            chunk: Chunk::default(),
            batch: Batch::default(),
            waiters: VecDeque::new(),
            deputed: BTreeMap::new(),
            alarms: VecDeque::new(),
            overdraft_noted_at: 0,
            uncommitted: VecDeque::new(),
            uncommitted_bytes: 0,
            uncommitted_bytes_max: config.uncommitted_bytes_max,
            read_indexes: ReadIndexes::default(),
            settled: 0,
            pace: Pace::new(group, cx),
            conflicts: Conflicts::new(group.state().view().version),
            crowding: Crowding::new(cx.now),
        }
    }

    /// The view as of the end of the log.
    pub fn view(&self) -> &View {
        &self.ledger.view
    }

    /// Whether a command that was worked out from this version of the view must be worked out again.
    pub fn is_stale(&self, command: &Command, version: Position) -> bool {
        version > self.view().version || self.conflicts.is_stale(command, version)
    }

    /// The books as of the end of the log.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn has_noted_unpooled(&self, node: NodeId) -> bool {
        self.ledger.unpooled.contains(&node)
    }

    /// Whether the log has no spend yet, and says nothing of an archive.
    pub fn is_bank_new(&self) -> bool {
        self.ledger.archive.is_none() && self.ledger.at_risk.is_none() && self.ledger.spent() == 0
    }

    pub fn is_crowded(&self) -> bool {
        self.crowding.is_crowded
    }

    /// Judges claims, and appends those that pass. The caller has checked [`Group::may_append`].
    pub fn claim(
        &mut self,
        arrived: impl Iterator<Item = (Peer, Claims)>,
        group: &mut Group,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        self.file_listed_payouts(group);
        let (mut chunk, mut round) = (std::mem::take(&mut self.chunk), None);
        let (mut overdrawn, committed_max) = (BTreeSet::new(), group.committed_max());
        let lost_time = self.ledger.may_lack_time().then_some(self.pace.reachable);
        // An older mark is compared only later or never, and its store may be on another version of this very term.
        self.read_min = self.read_min.max(group.log().first_hashed());
        let may_grow = group.may_grow();
        for (from, Claims { first_tag, claims, local_follower, .. }) in arrived {
            if self.uncommitted_bytes > self.uncommitted_bytes_max || group.is_disk_behind() || !may_grow {
                outbox.push(from, VerdictRun::new(first_tag, claims.count(), Verdict::Busy));
                continue;
            }
            let (mut rest, mut tag, mut hash) = (claims.bytes(), first_tag, claims.chain().before);
            while !rest.is_empty() {
                let Ok(decoded) = chunk.decode(&mut rest) else {
                    tracing::error!(signer = %from.node, "dropping claims that cannot be decoded");
                    break;
                };
                let last = group.last().position;
                self.recent.warm(decoded.clone().flat_map(|(_, claim, _)| &claim.writes).map(|write| &write.key));
                for (read_at, claim, bytes) in decoded {
                    let chain = ClaimChain::of(hash, bytes);
                    hash = chain.after;
                    let completed = self.complete(claim, group).map(|claim| (encode(&claim), claim));
                    let (bytes, claim) = completed.as_ref().map_or((bytes, claim), |(bytes, claim)| (bytes, claim));
                    let verdict = self.judge(read_at, claim, bytes.len(), last, committed_max);
                    // A copy of a late claim's request may have been refused, and a refusal is final.
                    let is_late = claim.is_late(self.view().time);
                    let had_expired = claim.is_refused_as_late(self.ledger.furthest_time)
                        || lost_time.is_some_and(|time| self.ledger.would_refuse_at(time, claim));
                    let verdict = match verdict {
                        _ if is_late && verdict != Verdict::NotLeader => Verdict::ReadAgain(last),
                        Verdict::Committed if had_expired => Verdict::Alarm(Objection::HadExpired),
                        _ => verdict,
                    };
                    let chain = if verdict == Verdict::Committed { chain } else { ClaimChain::default() };
                    let run = VerdictRun { chain, ..VerdictRun::new(tag, 1, verdict) };
                    tag = tag.wrapping_add(1);
                    if let Verdict::Alarm(Objection::Overdraft(epoch)) = verdict {
                        overdrawn.insert(epoch);
                    }
                    if let Some(local_follower) = local_follower.filter(|_| verdict == Verdict::Committed) {
                        verdicts::push(self.deputed.entry((last + 1, local_follower, from.node)).or_default(), run);
                    }
                    match verdict {
                        Verdict::Committed => self.accept(claim, bytes, last + 1, from, run, now),
                        Verdict::Alarm(_) if self.alarms.len() < ALARMS_MAX => {
                            self.alarms.push_back((*round.get_or_insert_with(|| group.start_round()), from, run));
                        }
                        Verdict::Alarm(_) => outbox.push(from, VerdictRun { verdict: Verdict::Busy, ..run }),
                        _ => outbox.push(from, run),
                    }
                }
                if self.batch.bytes() >= ENTRY_BYTES {
                    self.close_batch(group);
                }
            }
        }
        self.chunk = chunk;
        self.close_batch(group);
        for epoch in overdrawn {
            // A leader that has been deposed may be wrong about this, but then its entry never commits.
            if self.view().epoch(epoch).is_some() && !self.ledger.refused_overdrafts.contains(&epoch) {
                self.command(Command::Overdrawn(epoch), None, group);
                self.overdraft_noted_at = group.last().position;
            }
        }
    }

    /// The verdict that a claim is to get. `Committed` is sent only once it is true.
    fn judge(
        &self,
        read_at: Position,
        claim: &Claim,
        bytes: usize,
        last: Position,
        committed_max: Position,
    ) -> Verdict {
        if read_at > committed_max {
            // A store has seen a commit that neither we nor a local follower can have made, so another leader did.
            return Verdict::NotLeader;
        }
        let written = claim.writes.iter().map(|write| self.recent.unwritten_after(&write.key));
        let read_min = written.fold(self.read_min, Position::max);
        if read_at < read_min {
            return Verdict::ReadAgain(read_min);
        }

        match self.ledger.check(claim) {
            Ok(()) if bytes > CLAIM_BYTES_MAX => Verdict::Busy,
            Ok(()) => Verdict::Committed,
            Err(Objection::Epoch(_)) => Verdict::ReadAgain(last),
            Err(objection) => Verdict::Alarm(objection),
        }
    }

    fn accept(&mut self, claim: &Claim, bytes: &[u8], position: Position, from: Peer, run: VerdictRun, now: Duration) {
        if !self.recent.reaches(position) {
            self.recent = Recent::new(Table::new(self.recent_bytes), position - 1);
        }
        claim.writes.iter().for_each(|write| self.recent.record(&write.key, position));
        self.ledger.apply_claim(claim);
        self.batch.push(bytes);
        if let Some((at, Waiter::Signer(signer, earlier, _))) = self.waiters.back_mut()
            && (*at, *signer) == (position, from)
            && verdicts::extend(earlier, run)
        {
            return;
        }
        self.waiters.push_back((position, Waiter::Signer(from, run, now)));
    }

    fn close_batch(&mut self, group: &mut Group) {
        if let Some(entry) = self.batch.take() {
            self.append(entry, group);
        }
    }

    fn append(&mut self, entry: Vec<u8>, group: &mut Group) -> Position {
        let bytes = entry.len();
        let position = group.append(entry);
        self.uncommitted.push_back((position, bytes));
        self.uncommitted_bytes += bytes;
        position
    }

    /// Appends a command that has been checked. `order` is whom to tell when it commits.
    pub fn command(&mut self, command: Command, order: Option<(Peer, u64)>, group: &mut Group) {
        let position = self.append(encode(&Entry::Command(command.clone())), group);
        self.ledger.apply_command(position, &command);
        self.conflicts.record(position, &command);
        if matches!(command, Command::TreasuryKeys(_) | Command::Rewind(_) | Command::Revoke { .. }) {
            // A note that was verified under the old keys must not commit after a refusal under the new ones. Nor may a
            // lock that was found open at the later time, nor the mint of a refund whose seed was not yet revoked.
            self.read_min = position;
        }
        self.waiters.extend(order.map(|(from, id)| (position, Waiter::Operator(from, id))));
    }

    /// Sends the local followers their duties. It follows [`Group::flush`].
    pub fn depute(&mut self, group: &mut Group, cx: &mut Context) {
        for ((position, local_follower, signer), runs) in std::mem::take(&mut self.deputed) {
            let floor = group.floor().into();
            group.depute(local_follower, Deputing::Appended { position, signer, runs, floor }, cx);
        }
        group.inform_local_followers(cx);
    }

    /// Moves log time on if that is due.
    pub fn tick(&mut self, clock: &mut ArchiveClock, group: &mut Group, cx: &Context) {
        // Each entry takes a block of the disk, so even an idle bank would fill what is left within hours.
        if !group.may_grow() && !group.has_new_peer() {
            return;
        }
        for command in self.pace.tick(&self.ledger, clock, group, cx) {
            self.command(command, None, group);
        }
    }

    /// They had all arrived while the log ended at `end`.
    pub fn start_read_indexes(&mut self, arrived: Drain<(Peer, ReadIndex)>, end: Position, group: &mut Group) {
        // A restore ends a term, so whoever shows a mark of this one has read nothing since from another history.
        let mut shown = arrived.as_slice().iter().flat_map(|(_, read_index)| &read_index.shown);
        if shown.any(|mark| mark.term == group.state().mark().term) {
            self.settled = group.state().ledger.payouts.acknowledged();
        }
        self.read_indexes.start(arrived, end, group);
    }

    /// Answers all that has committed, and returns the number of read indexes among it.
    ///
    /// We have led without a break since appending, so whatever holds a position is the entry that we put there.
    pub fn answer(&mut self, group: &Group, outbox: &mut Outbox, cx: &mut Context) -> u64 {
        assert!(group.leads() && group.term() == self.term);
        let committed = group.state().position();
        let bytes_before = self.uncommitted_bytes;
        while let Some((_, bytes)) = self.uncommitted.pop_front_if(|(position, _)| *position <= committed) {
            self.uncommitted_bytes -= bytes;
        }
        self.crowding.note_turn(bytes_before - self.uncommitted_bytes, cx.now);
        if self.uncommitted_bytes < bytes_before {
            outbox.floor = group.floor().into();
        }
        while let Some((position, waiter)) = self.waiters.pop_front_if(|(position, _)| *position <= committed) {
            match waiter {
                Waiter::Signer(to, run, since) => outbox.push(to, VerdictRun { held: (cx.now - since).into(), ..run }),
                Waiter::Operator(to, id) => cx.reply(to, OrderReply { id, outcome: Outcome::Committed(position) }),
            }
        }
        let is_due = |round| round <= group.round_confirmed() && self.overdraft_noted_at <= committed;
        while let Some((_, to, run)) = self.alarms.pop_front_if(|(round, ..)| is_due(*round)) {
            outbox.push(to, run);
        }
        self.read_indexes.answer(group, cx)
    }

    /// Tells everyone who is waiting to look for the next leader.
    pub fn resign(self, outbox: &mut Outbox, cx: &mut Context) {
        let alarms = self.alarms.into_iter().map(|(_, to, run)| Waiter::Signer(to, run, Duration::ZERO));
        for waiter in self.waiters.into_iter().map(|(_, waiter)| waiter).chain(alarms) {
            match waiter {
                Waiter::Signer(to, run, _) => outbox.push(to, VerdictRun { verdict: Verdict::NotLeader, ..run }),
                Waiter::Operator(to, id) => cx.reply(to, OrderReply { id, outcome: Outcome::NotLeader }),
            }
        }
    }
}
