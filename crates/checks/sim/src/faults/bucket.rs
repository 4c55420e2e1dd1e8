//! Makes the archive's bucket slow, down, full or forgetful, beside the faults of the nodes.

use crate::{Dice, World};
use std::time::Duration;
use tallow_archive::Condition;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Slow,
    Failing(Condition),
    /// A bit flips in one of the last objects of the log.
    Damage,
    /// The objects that were written last are gone.
    RollBack,
}

#[derive(Default)]
pub(super) struct BucketFaults {
    next_at: Duration,
    is_faulty: bool,
}

impl BucketFaults {
    /// Once faults have ended, the bucket is sound.
    pub fn poll(&mut self, are_faults_on: bool, world: &mut World) {
        let Some(bucket) = world.archive.as_ref().map(|archive| archive.bucket.clone()) else { return };
        if self.is_faulty && (!are_faults_on || world.now() >= self.next_at) {
            bucket.set_condition(Condition::Sound);
            bucket.set_latency(world.random.millis(0, 10));
            (self.is_faulty, self.next_at) = (false, world.now() + world.random.millis(500, 4000));
        }
        if !are_faults_on || world.now() < self.next_at {
            return;
        }
        let [down, full, lossy] = [Condition::Down, Condition::Full, Condition::LosesReplies].map(Fault::Failing);
        // What an archive has lost cannot be restored, so a run that must restore everything has no such fault.
        let faults = [Fault::Slow, down, full, lossy, Fault::Damage, Fault::RollBack];
        let fault = world.random.pick(if world.setup.disaster.is_some() { &faults[..4] } else { &faults });
        tracing::info!("the bucket meets {fault:?} at {:?}", world.now());
        world.coverage.hit(&format!("bucket: {fault:?}"));
        world.look_at_archive();
        match fault {
            Fault::Slow => bucket.set_latency(world.random.millis(20, 400)),
            Fault::Failing(condition) => bucket.set_condition(condition),
            Fault::Damage => {
                let last = Vec::from_iter(bucket.names().into_iter().rev().filter(|it| it.contains("/log/")).take(2));
                world.random.choice(last).into_iter().for_each(|name| bucket.damage(&name, world.random.usize(12..24)));
            }
            Fault::RollBack => bucket.roll_back(world.random.usize(1..12)),
        }
        (self.is_faulty, self.next_at) = (true, world.now() + world.random.millis(100, 3000));
    }
}
