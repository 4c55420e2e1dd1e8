//! An operator who sets `at_risk`, changes it and lifts it.

use crate::{Dice, World};
use std::time::Duration;
use tallow_admin::SetAtRisk;
use tallow_protocol::NodeId;

#[derive(Default)]
pub(super) struct RiskSetter {
    command: Option<NodeId>,
    next_at: Duration,
}

impl RiskSetter {
    /// Once faults have ended, the setting stays.
    pub fn poll(&mut self, are_faults_on: bool, world: &mut World) {
        if self.command.take_if(|admin| world.conclusions.remove(admin).is_some()).is_some() {
            self.next_at = world.now() + world.random.millis(1, 8000);
        }
        if world.setup.limits_risk && are_faults_on && self.command.is_none() && world.now() >= self.next_at {
            let some = 1 << world.random.u8(..16);
            let at_risk = world.random.pick(&[None, Some(0), Some(0), Some(0), Some(some), Some(some)]);
            tracing::info!("the operator sets at_risk to {at_risk:?} at {:?}", world.now());
            self.command = Some(world.administer(SetAtRisk(at_risk)));
        }
    }
}
