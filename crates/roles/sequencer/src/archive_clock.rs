//! Asks the archive's server for the time, while the leader needs a second opinion on how long an outage was.
//!
//! The server read its clock before its answer arrived, and nothing is added for the delay. So a late answer is only an early
//! time, which opens no lock too soon.

use crate::Context;
use crate::job::{Job, Work};
use std::io;
use std::time::Duration;
use tallow_archive::Archive;
use tallow_protocol::{Ledger, Timestamp, format_time};

const ASK_EVERY: Duration = Duration::from_secs(1);
/// An answer is dropped this long after its question. Log time would stay behind by its age, and regain only 2 s an hour.
const ANSWER_LIFE: Duration = Duration::from_secs(5);

/// What [`Archive::time`] gave.
pub(crate) type Answer = io::Result<Option<Duration>>;

#[derive(Debug, Default)]
pub(crate) struct ArchiveClock {
    /// When the last question was asked.
    asked_at: Option<Duration>,
    is_asking: bool,
    /// The answer to that question, until the leader has used it.
    unused: Option<Timestamp>,
    /// The last answer in this outage, for operators.
    last: Option<Answer>,
}

impl ArchiveClock {
    /// Asks, if the end of the leader's log has an outage of no known length. A sequencer that does not lead has no such `ledger`.
    pub fn poll(&mut self, ledger: Option<&Ledger>, archive: Option<&Archive>, cx: &mut Context) {
        let outage = ledger.and_then(|ledger| ledger.timekeeping.outage.as_ref());
        let Some(archive) = archive.filter(|_| outage.is_some_and(|outage| outage.accepted().is_none())) else {
            (self.unused, self.last) = (None, None);
            return;
        };
        if !self.is_asking && self.asked_at.is_none_or(|at| cx.now >= at + ASK_EVERY) {
            (self.asked_at, self.is_asking, self.unused) = (Some(cx.now), true, None);
            cx.spawn(Job(Work::Time(archive.clone())));
        }
    }

    pub fn handle_answer(&mut self, answer: Answer) {
        self.unused = answer.as_ref().ok().copied().flatten().map(|time| time.as_secs());
        (self.is_asking, self.last) = (false, Some(answer));
    }

    /// The server's time, if it is fresh. Each answer is given once.
    pub fn take_time(&mut self, now: Duration) -> Option<Timestamp> {
        self.unused.take().filter(|_| self.asked_at.is_some_and(|at| now <= at + ANSWER_LIFE))
    }

    /// Why it has confirmed nothing, in words for an operator.
    pub fn describe(&self) -> String {
        match &self.last {
            Some(Ok(Some(time))) => format!("the archive's server says that it is {}", format_time(time.as_secs())),
            Some(Err(error)) => format!("the archive's server does not tell the time ({error})"),
            Some(Ok(None)) | None => "no independent clock has confirmed that".into(),
        }
    }
}
