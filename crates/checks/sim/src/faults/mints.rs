//! The operator who runs `tallow resume payments` and `tallow resume-mints` after each accepted loss, whatever other work is under way.

use crate::{Dice, World};
use std::time::Duration;
use tallow_admin::{Change, CorrectDeposits, ResumeMints};
use tallow_protocol::{NodeId, Service};

#[derive(Default)]
pub(super) struct MintResumer {
    command: Option<NodeId>,
    rests_until: Duration,
    /// Whether the second half of the command is still to run.
    owes_correction: bool,
}

impl MintResumer {
    pub fn poll(&mut self, world: &mut World) {
        if let Some(conclusion) = self.command.and_then(|admin| world.conclusions.remove(&admin)) {
            world.coverage.add("operator: resumed mints", conclusion.is_ok().into());
            (self.command, self.rests_until) = (None, world.now() + world.random.millis(100, 1000));
        }
        let is_due = self.command.is_none() && world.now() >= self.rests_until;
        if is_due && world.log().view().paused.contains(&Service::Payments) {
            world.coverage.hit("operator: resumes payments after a loss");
            self.command = Some(world.administer(Change::Pause { service: Service::Payments, paused: false }));
        } else if is_due && let Some(hold) = world.log().ledger().mint_hold {
            self.command = Some(world.administer(ResumeMints::new(Some(hold))));
            self.owes_correction = true;
        } else if is_due && std::mem::take(&mut self.owes_correction) {
            self.command = Some(world.administer(CorrectDeposits::default()));
        }
    }
}
