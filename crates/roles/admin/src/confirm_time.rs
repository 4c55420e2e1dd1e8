//! An operator's own reading of the time.

use crate::{Error, Procedure, Step, Survey};
use std::time::Duration;
use tallow_protocol::message::sequencer_admin::{Action, Outcome};
use tallow_protocol::{Context, NoJob, Timestamp};

/// Has the bank measure time from an operator's reading, if its wall clocks show about the same.
#[derive(Debug)]
pub struct ConfirmTime {
    time: Timestamp,
    started_at: Option<Duration>,
}

impl ConfirmTime {
    /// `time` is the time as the procedure starts.
    pub fn new(time: Timestamp) -> Self {
        Self { time, started_at: None }
    }
}

impl Procedure for ConfirmTime {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        if let Some(Outcome::Committed(_)) = bank.take_outcome() {
            return Ok(Step::Done(()));
        }
        let waited = cx.now - *self.started_at.get_or_insert(cx.now);
        let Some((leader, _)) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        bank.order(leader, Action::ConfirmTime(self.time.saturating_add(waited.as_secs())), cx);
        Ok(Step::waiting("committing the time"))
    }
}
