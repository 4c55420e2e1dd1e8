//! Recounting the copies on which a recovery relied, before it says that nothing is lost.
//!
//! A store calls its slots complete until it meets damage, and its scrub takes up to a day to read them all.

use super::{Audit, AuditReport, RAISE_WAIT};
use crate::{Error, Procedure, Progress, Step, Survey};
use std::time::Duration;
use tallow_protocol::{Context, Message, NoJob, NodeId, Range};

/// How long the stores get to show that each range has two copies.
const ANSWER_WAIT: Duration = Duration::from_millis(500);

/// Has one replica of each range recounted against the books, while payments go on.
#[derive(Debug)]
pub struct CheckSources {
    audit: Audit,
    is_due: bool,
    began: Option<Duration>,
}

/// What a [`CheckSources`] found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SourceCheck {
    /// The records match the books, or each range has two copies of its own.
    Sound,
    /// The recount did not end in time.
    Unfinished,
    /// This is wrong.
    Failed(String),
}

impl CheckSources {
    /// Two copies of each range spare the recount, unless some store `has_refilled`, and so has only another's records.
    pub fn new(has_refilled: bool) -> Self {
        Self { audit: Audit::recounting(), is_due: has_refilled, began: None }
    }
}

impl Procedure for CheckSources {
    type Output = SourceCheck;

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<SourceCheck>, Error> {
        let waited = cx.now - *self.began.get_or_insert(cx.now);
        if waited >= RAISE_WAIT {
            return Ok(Step::Done(SourceCheck::Unfinished));
        }
        let Some((_, leader)) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        let view = &leader.ledger.view;
        let copies = |range: &Range| {
            let stores = range.replicas.iter().filter_map(|store| bank.store(*store));
            stores.filter(|it| it.generation == view.generation && it.complete.covers(range.slots)).count()
        };
        match view.placement.ranges.iter().map(|range| (copies(range), range.slots)).min() {
            Some((2.., _)) if !self.is_due => return Ok(Step::Done(SourceCheck::Sound)),
            _ if waited < ANSWER_WAIT => return Ok(Step::waiting("asking the stores")),
            _ => self.is_due = true,
        }
        let is_lost = |range: &&Range| {
            let mut damaged = range.replicas.iter().filter_map(|store| bank.store(*store)).map(|it| &it.damaged);
            copies(range) == 0 && damaged.any(|slots| !slots.intersection(&range.slots.into()).is_empty())
        };
        if let Some(range) = view.placement.ranges.iter().find(is_lost) {
            return Ok(Step::Done(SourceCheck::Failed(format!(
                "the only copy of the range {} is damaged",
                range.slots
            ))));
        }
        if let Some(attempt) = &self.audit.attempt
            && attempt.books.values().any(|ledger| attempt.has_count_of_each_range(ledger))
        {
            let failure = AuditReport::new(attempt, bank).failures.into_iter().next();
            return Ok(Step::Done(failure.map_or(SourceCheck::Sound, SourceCheck::Failed)));
        }
        Ok(match self.audit.step(bank, cx)? {
            Step::Working(progress) => Step::Working(progress),
            Step::Done(_) => Step::Done(SourceCheck::Unfinished),
        })
    }

    fn handle(&mut self, from: NodeId, message: &Message) {
        self.audit.handle(from, message);
    }

    fn give_up(&mut self, _: &Survey, _: &Progress) -> Result<SourceCheck, Error> {
        Ok(SourceCheck::Unfinished)
    }
}
