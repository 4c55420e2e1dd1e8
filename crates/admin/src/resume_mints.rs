//! Ending the hold that an accepted loss puts on mints.

use crate::{Error, Procedure, Step, Survey};
use tallow_protocol::{Command, Context, Generation, NoJob};

/// Lets deposits be minted again. It does nothing if they can be.
#[derive(Debug, Default)]
pub struct ResumeMints {
    /// The hold that it first saw. The operator's word is about no later one.
    since: Option<Generation>,
}

impl Procedure for ResumeMints {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some((_, leader)) = bank.leader() else { return Ok(Step::waiting_for_leader(bank)) };
        let Some(since) = leader.ledger.mints_held_since else { return Ok(Step::Done(())) };
        if *self.since.get_or_insert(since) != since {
            let reason = "another loss has been accepted meanwhile, so the core system must repeat its cancellations";
            return Err(Error::Refused(reason.into()));
        }
        bank.propose(Command::ResumeMints(since), cx);
        Ok(Step::waiting("committing the change"))
    }
}
