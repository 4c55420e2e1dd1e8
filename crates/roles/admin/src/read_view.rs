//! The bank's present members, epochs and placement.

use crate::{Error, Procedure, Progress, Step, Survey};
use tallow_protocol::{Context, LoggedChange, NoJob, View};

/// Yields a view that shows every change committed before the procedure began.
#[derive(Debug)]
pub struct ReadView;

impl Procedure for ReadView {
    type Output = View;

    fn step(&mut self, bank: &mut Survey, _: &mut Context<NoJob>) -> Result<Step<View>, Error> {
        Ok(bank.view().cloned().map_or_else(|| Step::waiting_for_leader(bank), Step::Done))
    }
}

/// Like [`ReadView`], but if the bank has no leader it settles for the newest view that any sequencer has shown.
#[derive(Debug)]
pub struct ReadAnyView;

impl Procedure for ReadAnyView {
    /// The view, if any sequencer answered, and whether it is the leader's.
    type Output = Option<(View, bool)>;

    fn step(&mut self, bank: &mut Survey, _: &mut Context<NoJob>) -> Result<Step<Self::Output>, Error> {
        Ok(bank.view().map_or_else(|| Step::waiting_for_leader(bank), |view| Step::Done(Some((view.clone(), true)))))
    }

    fn give_up(&mut self, bank: &Survey, _: &Progress) -> Result<Self::Output, Error> {
        Ok(bank.books().map(|(_, ledger)| (ledger.view.clone(), false)))
    }
}

/// Yields the operators' latest changes, oldest first.
#[derive(Debug)]
pub struct ReadChanges;

impl Procedure for ReadChanges {
    type Output = Vec<LoggedChange>;

    fn step(&mut self, bank: &mut Survey, _: &mut Context<NoJob>) -> Result<Step<Self::Output>, Error> {
        let changes = bank.leader().map(|(_, status)| status.ledger.changes.latest.clone().into());
        Ok(changes.map_or_else(|| Step::waiting_for_leader(bank), Step::Done))
    }
}
