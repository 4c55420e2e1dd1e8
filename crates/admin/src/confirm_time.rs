//! An operator's word that the sequencers' wall clocks are right.

use crate::{Error, Procedure, Step, Survey};
use tallow_protocol::message::sequencer_admin::{Action, Outcome};
use tallow_protocol::{Context, NoJob, Timestamp};

/// Has the bank take its wall clocks as true, if they show about this time.
#[derive(Debug)]
pub struct ConfirmTime(pub Timestamp);

impl Procedure for ConfirmTime {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        if let Some(Outcome::Committed(_)) = bank.take_outcome() {
            return Ok(Step::Done(()));
        }
        let Some((leader, _)) = bank.leader() else { return Ok(Step::waiting_for_leader()) };
        bank.order(leader, Action::ConfirmTime(self.0), cx);
        Ok(Step::waiting("committing the time"))
    }
}
