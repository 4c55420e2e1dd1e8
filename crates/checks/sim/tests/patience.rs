//! How long a run waits for a scenario once the bank is healed.

use std::time::Duration;
use tallow_sim::{Breach, ClientEvent, Phase, Scenario, Violation, World, run};

/// Has no clients. It is held, and then busy, for so many seconds.
struct Waiter {
    held: u64,
    busy: u64,
    healed_at: Option<Duration>,
}

impl Waiter {
    fn is_within(&self, seconds: u64, world: &World) -> bool {
        self.healed_at.is_some_and(|at| world.now() < at + Duration::from_secs(seconds))
    }
}

impl Scenario for Waiter {
    fn handle(&mut self, _: ClientEvent, _: &mut World) -> Result<(), Violation> {
        Ok(())
    }

    fn enter(&mut self, phase: Phase, world: &mut World) {
        self.healed_at = (phase == Phase::Healed).then(|| world.now());
    }

    fn unfinished(&self, world: &World) -> Option<String> {
        self.is_within(self.held + self.busy, world).then(|| "it is busy".into())
    }

    fn is_held(&self, world: &World) -> bool {
        self.is_within(self.held, world)
    }

    fn judge(&self, _: &World, _: bool) -> Result<(), Violation> {
        Ok(())
    }
}

fn breach(held: u64, busy: u64) -> Option<Breach> {
    run(0, |_| Waiter { held, busy, healed_at: None }).violation.map(|it| it.breach)
}

#[test]
fn a_scenarios_minute_begins_when_its_hold_ends() {
    assert_eq!(breach(20, 55), None);
}

#[test]
fn neither_a_hold_nor_the_work_after_it_may_take_over_a_minute() {
    assert_eq!([breach(80, 0), breach(5, 80)], [Some(Breach::Stuck); 2]);
}
