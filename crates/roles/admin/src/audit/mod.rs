//! Recounting a live bank's records against its books, at one log position.

mod report;
mod sources;

pub use report::{AuditReport, EpochAudit, Verdict};
pub use sources::{CheckSources, SourceCheck};

use crate::{Error, Procedure, Progress, Step, Survey};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_protocol::message::sequencer_admin::{Action, Order, Outcome};
use tallow_protocol::message::store_admin::{Recount, RecountState};
use tallow_protocol::{Command, Context, Generation, Ledger, Message, NoJob, NodeId, Position, Role};

/// How long to wait for an audit entry to commit before proposing another.
const COMMIT_WAIT: Duration = Duration::from_secs(1);

/// How long the sequencers may take to produce the books of an entry that is committed.
const BOOKS_WAIT: Duration = Duration::from_secs(5);

/// How long a recovery waits for the recount that raises the books.
const RAISE_WAIT: Duration = Duration::from_secs(30);

/// How many positions to try when nodes restart or rebuild in the meantime.
const ATTEMPTS_MAX: u32 = 3;

/// How often it goes on to the entry of another audit. Nodes keep only the latest few, so one more of its own would push out others'.
const SHARES_MAX: u32 = 32;

/// Commits an audit entry, then compares the sequencers' books with every replica's count as of that entry.
/// A large store gives its summaries, unless the audit is [recounting](Self::recounting).
///
/// The first that can count every range after a recovery has pooled records also raises the books to them.
#[derive(Debug, Default)]
pub struct Audit {
    propose_at: Duration,
    attempts: u32,
    shares: u32,
    attempt: Option<Attempt>,
    /// What the last attempt showed, if it was incomplete.
    incomplete: Option<AuditReport>,
    /// A report whose raise has yet to commit.
    raising: Option<AuditReport>,
    /// Whether one replica of each range is enough, since it is run only for the raise.
    is_for_raise: bool,
    recounts: bool,
}

/// Raises the books to the records that a recovery has pooled, if a recount is done in time. It yields the bank's deficit
/// or what it has honoured twice, whichever is more, or `None` if it has left the raise to the next audit.
#[derive(Debug)]
pub struct RaiseBooks {
    audit: Audit,
    ends_at: Option<Duration>,
}

/// The audit at one position.
#[derive(Debug)]
struct Attempt {
    generation: Generation,
    position: Position,
    began: Duration,
    books: BTreeMap<NodeId, Ledger>,
    recounts: BTreeMap<NodeId, RecountState>,
}

impl Attempt {
    fn new(generation: Generation, position: Position, began: Duration) -> Self {
        Self { generation, position, began, books: BTreeMap::new(), recounts: BTreeMap::new() }
    }

    /// The stores that answered for some range at this position. Those that were still copying are left out.
    fn replicas(ledger: &Ledger) -> BTreeSet<NodeId> {
        ledger.view.placement.ranges.iter().flat_map(|range| range.replicas.iter().copied()).collect()
    }

    fn has_count_of_each_range(&self, ledger: &Ledger) -> bool {
        let counts =
            self.recounts.values().filter_map(|it| if let RecountState::Counted(all) = it { Some(all) } else { None });
        ledger
            .view
            .placement
            .ranges
            .iter()
            .all(|range| counts.clone().flatten().any(|count| count.slots == range.slots))
    }

    /// Asks for what is missing. Returns `None` if nothing is.
    fn collect(&self, bank: &Survey, ledger: &Ledger, recounts: bool, cx: &mut Context<NoJob>) -> Option<Progress> {
        let takes_summaries = !recounts && !ledger.awaits_recount();
        let (mut done, mut total, mut waiting) = (0, 0, Vec::new());
        for store in Self::replicas(ledger) {
            match self.recounts.get(&store) {
                Some(RecountState::Counted(ranges)) => {
                    let counted: u64 = ranges.iter().map(|range| range.records + range.tombstones).sum();
                    (done, total) = (done + counted, total + counted);
                    continue;
                }
                Some(RecountState::Missed) => continue,
                Some(RecountState::Counting { counted, expected }) => {
                    (done, total) = (done + counted, total + expected);
                    waiting.push(bank.name(store));
                }
                Some(RecountState::Behind(at)) => waiting.push(format!("{} (behind, at {at})", bank.name(store))),
                None => waiting.push(format!("{} (no answer yet)", bank.name(store))),
            }
            cx.send(
                store,
                Recount { generation: self.generation, position: self.position, hash: None, takes_summaries },
            );
        }
        (!waiting.is_empty()).then(|| Progress { text: format!("recounting on {}", waiting.join(", ")), done, total })
    }
}

impl Audit {
    /// An audit of the bank as it is now.
    pub fn new() -> Self {
        Self::default()
    }

    /// One for which every store reads all its records, however long that takes.
    pub fn recounting() -> Self {
        Self { recounts: true, ..Self::default() }
    }

    /// Goes on to the latest audit entry, if some node has dropped the one that it is at.
    fn share_later_entry(&mut self, bank: &Survey, now: Duration) {
        let Some((attempt, (_, leader))) = self.attempt.as_mut().zip(bank.leader()) else { return };
        let is_dropped = attempt.books.is_empty() && now >= attempt.began + COMMIT_WAIT
            || attempt.recounts.values().any(|state| matches!(state, RecountState::Missed));
        let is_later = leader.ledger.view.generation == attempt.generation && leader.last_audit > attempt.position;
        if is_dropped && is_later && self.shares < SHARES_MAX {
            *attempt = Attempt::new(attempt.generation, leader.last_audit, now);
            self.shares += 1;
        }
    }

    fn conclude(&mut self, report: AuditReport, bank: &mut Survey, cx: &mut Context<NoJob>) -> Step<AuditReport> {
        if report.verdict != Verdict::Unknown || self.attempts == ATTEMPTS_MAX {
            return Step::Done(report);
        }
        (self.attempt, self.incomplete, self.propose_at) = (None, Some(report), cx.now + COMMIT_WAIT);
        bank.take_outcome();
        Step::waiting("starting again, as the recount was incomplete")
    }

    fn mark(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Step<AuditReport> {
        if let Some(Outcome::Committed(position)) = bank.take_outcome() {
            let generation = bank.books().map(|(_, ledger)| ledger.view.generation).unwrap_or_default();
            self.attempts += 1;
            self.attempt = Some(Attempt::new(generation, position, cx.now));
        } else if bank.leader().is_none() {
            return Step::waiting_for_leader(bank);
        } else if let Some(progress) = rebuilds(bank).filter(|_| self.incomplete.is_some()) {
            // A recount can take hours, and none that begins now can pass.
            return Step::Working(progress);
        } else if cx.now >= self.propose_at {
            self.propose_at = cx.now + COMMIT_WAIT;
            bank.propose(Command::Audit, cx);
        }
        Step::waiting("committing an audit entry")
    }
}

/// How far the replicas that are rebuilding have got, if there are any.
fn rebuilds(bank: &Survey) -> Option<Progress> {
    let (_, leader) = bank.leader()?;
    let (mut done, mut total, mut waiting) = (0, 0, Vec::new());
    for store in Attempt::replicas(&leader.ledger) {
        let owned = leader.ledger.view.placement.owned_by(store);
        let Some(held) = bank.store(store).map(|status| owned.intersection(&status.complete)) else { continue };
        if held != owned {
            (done, total) = (done + u64::from(held.count()), total + u64::from(owned.count()));
            waiting.push(bank.describe_copier(store));
        }
    }
    let text = format!("waiting for the rebuild of {}", waiting.join(", "));
    (!waiting.is_empty()).then_some(Progress { text, done, total })
}

impl Procedure for Audit {
    type Output = AuditReport;

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<AuditReport>, Error> {
        if bank.leader().is_some_and(|(_, leader)| leader.ledger.restoring.is_some()) {
            let why = "the stores are still restoring the older keysets, and count nothing until they have; see `tallow status`";
            return Err(Error::Refused(why.into()));
        }
        if let Some(report) = self.raising.take() {
            let (raise, books) =
                (report.raise.as_ref().expect("it is raising"), bank.leader().map(|(_, it)| &it.ledger));
            if books.is_some_and(|books| !books.awaits_recount() || books.view.generation != raise.generation) {
                return Ok(self.conclude(report, bank, cx));
            }
            if cx.now >= self.propose_at {
                self.propose_at = cx.now + COMMIT_WAIT;
                bank.propose(Command::Recount(Box::new(raise.clone())), cx);
            }
            self.raising = Some(report);
            return Ok(Step::waiting("raising the books to the records that a recovery pooled"));
        }
        self.share_later_entry(bank, cx.now);
        let Some(attempt) = &self.attempt else { return Ok(self.mark(bank, cx)) };
        // These orders bypass the survey, since a sequencer that has restarted may refuse and the others will do.
        for sequencer in bank.members().iter().filter(|member| member.role == Role::Sequencer) {
            if !attempt.books.contains_key(&sequencer.id) {
                cx.send(sequencer.id, Order { id: attempt.position, action: Action::Audit(attempt.position) });
            }
        }
        let progress = match attempt.books.values().next() {
            Some(ledger) if self.is_for_raise && attempt.has_count_of_each_range(ledger) => None,
            Some(ledger) => attempt.collect(bank, ledger, self.recounts, cx),
            None if cx.now < attempt.began + BOOKS_WAIT => return Ok(Step::waiting("fetching the books")),
            None => None,
        };
        if let Some(progress) = progress {
            return Ok(Step::Working(progress));
        }
        let report = AuditReport::new(attempt, bank);
        if report.raise.is_none() {
            return Ok(self.conclude(report, bank, cx));
        }
        if bank.role < Role::Admin {
            let doubt = "the books lack records that a recovery has pooled, until an audit is run with admin/";
            return Ok(Step::Done(AuditReport::unknown(None, doubt.into())));
        }
        (self.raising, self.propose_at) = (Some(report), cx.now);
        Ok(Step::waiting("raising the books to the records that a recovery pooled"))
    }

    fn handle(&mut self, from: NodeId, message: &Message) {
        let Some(attempt) = &mut self.attempt else { return };
        match message {
            Message::OrderReply(reply) if reply.id == attempt.position => {
                // A sequencer in a rival generation can have an audit of its own at the same position.
                if let Outcome::Audit(ledger) = &reply.outcome
                    && ledger.view.generation == attempt.generation
                {
                    attempt.books.insert(from, (**ledger).clone());
                }
            }
            Message::RecountReply(reply) if reply.position == attempt.position => {
                let state = attempt.recounts.entry(from).or_insert(RecountState::Missed);
                if !matches!(state, RecountState::Counted(_)) {
                    state.clone_from(&reply.state);
                }
            }
            _ => {}
        }
    }

    fn give_up(&mut self, bank: &Survey, progress: &Progress) -> Result<AuditReport, Error> {
        // A raise that has not committed must not show in the figures.
        let report =
            self.attempt.as_ref().map(|attempt| AuditReport::new(attempt, bank)).filter(|it| it.raise.is_none());
        let report = report.or(self.incomplete.take());
        Ok(report.unwrap_or_else(|| AuditReport::unknown(None, format!("no progress while {progress}"))))
    }
}

impl Default for RaiseBooks {
    fn default() -> Self {
        Self { audit: Audit { is_for_raise: true, ..Audit::default() }, ends_at: None }
    }
}

impl Procedure for RaiseBooks {
    type Output = Option<u128>;

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<Option<u128>>, Error> {
        if let Some((_, leader)) = bank.leader().filter(|(_, leader)| !leader.ledger.awaits_recount()) {
            return Ok(Step::Done(Some(leader.ledger.deficit().max(leader.ledger.honoured_twice()))));
        }
        let is_late = cx.now >= *self.ends_at.get_or_insert(cx.now + RAISE_WAIT);
        Ok(match self.audit.step(bank, cx)? {
            Step::Working(progress) if !is_late => Step::Working(progress),
            _ => Step::Done(None),
        })
    }

    fn handle(&mut self, from: NodeId, message: &Message) {
        self.audit.handle(from, message);
    }

    fn give_up(&mut self, _: &Survey, _: &Progress) -> Result<Option<u128>, Error> {
        Ok(None)
    }
}
