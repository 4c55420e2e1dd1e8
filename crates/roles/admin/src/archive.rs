//! The procedures that concern the archive of a running bank.

use crate::{Error, Procedure, Progress, Step, Survey};
use tallow_protocol::{Command, Context, Fingerprint, NoJob, Position, Role};

/// Makes this the archive that the bank must have, or lets it have none. It waits until every sequencer that answers has it in
/// its bundle, so that none of them stops the core system when it leads.
#[derive(Debug)]
pub struct SetArchive(pub Option<Fingerprint>);

impl Procedure for SetArchive {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some((_, leader)) = bank.leader().filter(|_| bank.view().is_some()) else {
            return Ok(Step::waiting_for_leader(bank));
        };
        let has_other =
            |id| bank.sequencer(id).is_some_and(|it| it.archive.as_ref().map(|it| it.fingerprint) != self.0);
        let others = leader.ledger.view.members_with(Role::Sequencer).filter(|member| has_other(member.id));
        let others = Vec::from_iter(others.map(|member| member.name.as_str()));
        if !others.is_empty() {
            return Ok(Step::waiting(format!("waiting for machines/ to be copied to {}", others.join(", "))));
        }
        if leader.ledger.archive == self.0 {
            return Ok(Step::Done(()));
        }
        bank.propose(Command::SetArchive(self.0), cx);
        Ok(Step::waiting("committing the change of archive"))
    }
}

/// Limits what the inputs of commits that the archive lacks may be worth, or lifts that limit.
#[derive(Debug)]
pub struct SetAtRisk(pub Option<u64>);

impl Procedure for SetAtRisk {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, cx: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some((_, leader)) = bank.leader().filter(|_| bank.view().is_some()) else {
            return Ok(Step::waiting_for_leader(bank));
        };
        if leader.ledger.at_risk == self.0 {
            return Ok(Step::Done(()));
        }
        bank.propose(Command::SetAtRisk(self.0), cx);
        Ok(Step::waiting("committing and archiving the change of at_risk"))
    }
}

/// Yields the archive that the bank must have, and its `at_risk`.
#[derive(Debug)]
pub struct ReadArchive;

impl Procedure for ReadArchive {
    type Output = (Option<Fingerprint>, Option<u64>);

    fn step(&mut self, bank: &mut Survey, _: &mut Context<NoJob>) -> Result<Step<Self::Output>, Error> {
        Ok(bank.leader().map_or_else(
            || Step::waiting_for_leader(bank),
            |(_, it)| Step::Done((it.ledger.archive, it.ledger.at_risk)),
        ))
    }
}

/// Waits until all that was committed before it began is archived, if the bank has an archive.
#[derive(Debug, Default)]
pub struct AwaitArchive {
    position: Option<Position>,
}

impl Procedure for AwaitArchive {
    type Output = ();

    fn step(&mut self, bank: &mut Survey, _: &mut Context<NoJob>) -> Result<Step<()>, Error> {
        let Some((_, leader)) = bank.leader().filter(|_| bank.view().is_some()) else {
            return Ok(Step::waiting_for_leader(bank));
        };
        let position = *self.position.get_or_insert(leader.committed);
        Ok(match (&leader.archive, leader.ledger.archive) {
            (None, None) => Step::Done(()),
            (Some(own), named) if named.is_none_or(|it| it == own.fingerprint) && own.position >= position => {
                Step::Done(())
            }
            (own, _) => {
                let done = own.as_ref().map_or(0, |own| own.position.min(position));
                Step::Working(Progress { text: "waiting for the archive".into(), done, total: position })
            }
        })
    }

    fn give_up(&mut self, _: &Survey, _: &Progress) -> Result<(), Error> {
        let cause = "the change is in effect, but it is not archived yet, so a loss of the region would undo it";
        Err(Error::Refused(format!("{cause}; see `tallow status`")))
    }
}
