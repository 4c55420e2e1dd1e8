//! The shape that every operator's command has.

use crate::Survey;
use std::fmt;
use tallow_protocol::{Context, Message, NoJob, NodeId};

/// One thing that an operator can ask for.
pub trait Procedure {
    /// What it yields.
    type Output;

    /// Takes the step that is due. It is called once for each round of the survey.
    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<Self::Output>, Error>;

    /// Takes in an answer to a message of its own.
    fn handle(&mut self, _from: NodeId, _message: &Message) {}

    /// Answers a node's question, at once.
    fn answer(&mut self, _question: &Message) -> Option<Message> {
        None
    }

    /// Ends the procedure after it has stood still for too long.
    fn give_up(&mut self, _bank: &Survey, progress: &Progress) -> Result<Self::Output, Error> {
        Err(Error::Stalled(progress.to_string()))
    }
}

/// What came of a step.
#[derive(Debug)]
pub enum Step<T> {
    /// There is more to do.
    Working(Progress),
    /// The procedure is complete.
    Done(T),
}

impl<T> Step<T> {
    pub(crate) fn waiting(text: impl Into<String>) -> Self {
        Self::Working(Progress { text: text.into(), done: 0, total: 0 })
    }

    pub(crate) fn waiting_for_leader(bank: &Survey) -> Self {
        Self::waiting(match crate::outage::held(bank).is_empty() {
            true => "waiting for a leader that a majority of the sequencers follow",
            false => "waiting for `tallow recover`, since the disks may be backups",
        })
    }
}

/// How far a procedure has got. It changes only when the work advances.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// What it is doing, for people.
    pub text: String,
    /// How much of `total` is done.
    pub done: u64,
    /// The size of this stage, or zero if it has none.
    pub total: u64,
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (100 * self.done).checked_div(self.total) {
            Some(percent) => write!(f, "{} ({percent}%)", self.text),
            None => f.write_str(&self.text),
        }
    }
}

/// Why a procedure did not complete.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// It cannot be done as asked.
    #[error("{0}")]
    Refused(String),
    /// It stood still at this stage. Its last step may yet take effect.
    #[error("no progress while {0}; it is safe to run this again")]
    Stalled(String),
    /// The operator stopped it. Its last step may yet take effect.
    #[error("interrupted; it is safe to run this again")]
    Interrupted,
}
