//! Orders for one sequencer, which need no leader.

use crate::{Error, Procedure, Step, Survey};
use tallow_protocol::message::sequencer_admin::{Action, Outcome};
use tallow_protocol::{Context, NoJob, NodeId};

/// Repeats an order to one sequencer until it is carried out.
#[derive(Debug)]
pub struct Instruct {
    sequencer: NodeId,
    action: Action,
}

impl Instruct {
    /// Makes sure that the sequencer does not lead.
    pub fn hand_over(sequencer: NodeId) -> Self {
        Self { sequencer, action: Action::HandOver }
    }
}

impl Procedure for Instruct {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        if bank.take_outcome() == Some(Outcome::Done) {
            return Ok(Step::Done(()));
        }
        bank.order(self.sequencer, self.action.clone(), cx);
        Ok(Step::waiting(format!("waiting for {}", bank.name(self.sequencer))))
    }
}
