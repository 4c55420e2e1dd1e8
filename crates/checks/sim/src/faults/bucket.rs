//! Makes the archive's bucket slow, late, down, full, forgetful, cluttered or out of one zone's reach, beside the faults of the nodes.

use crate::{Dice, World};
use std::time::Duration;
use tallow_archive::{Bucket, Condition, Error, SimBucket};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Slow,
    /// Calls overtake one another.
    Uneven,
    Failing(Condition),
    /// The leader's zone cannot reach it, for long enough that the lead may move.
    CutOff,
    /// A bit flips in one of the last objects of the log.
    Damage,
    /// A bit flips in any object. Only a scrub or a restore finds that.
    Rot,
    /// Every read of one object fails, for good.
    Unreadable,
    /// Someone adds an object under a name like one of the bank's.
    Stray,
    /// The objects that were written last are gone.
    RollBack,
    /// The last objects of the log are gone, and no others.
    LostEnd,
}

#[derive(Default)]
pub(super) struct BucketFaults {
    next_at: Duration,
    is_faulty: bool,
    /// When the next write whose answer was lost may arrive, which can be long after the fault.
    lands_at: Duration,
}

impl BucketFaults {
    /// Once faults have ended, the bucket is sound.
    pub fn poll(&mut self, are_faults_on: bool, world: &mut World) {
        let Some(bucket) = world.archive.as_ref().map(|archive| archive.bucket.clone()) else { return };
        if self.is_faulty && (!are_faults_on || world.now() >= self.next_at) {
            bucket.set_condition(Condition::Sound);
            bucket.cut_off([]);
            bucket.set_jitter(world.random.millis(0, 10));
            bucket.set_latency(world.random.millis(0, 10));
            // No new leader writes past a last object that it cannot read, so the operator has to see to that one.
            if matches!(bucket.archive().tip(), Err(Error::Unreadable(..))) {
                bucket.make_readable();
            }
            if bucket.writes() > 0 && bucket.archive().tip().expect("the bucket is sound").number == 0 {
                // The bank does not refill a bucket that has lost everything until an operator says so.
                bucket.archive().begin_anew(Default::default()).expect("the bucket is sound");
            }
            (self.is_faulty, self.next_at) = (false, world.now() + world.random.millis(500, 4000));
        }
        if world.now() >= self.lands_at
            && let Some(was_free) = bucket.land(world.random.usize(..))
        {
            world.coverage.hit(if was_free {
                "bucket: a write lands late"
            } else {
                "bucket: a late write finds its name taken"
            });
            self.lands_at = world.now() + world.random.millis(0, 1500);
        }
        if !are_faults_on || world.now() < self.next_at {
            return;
        }
        let [down, full, lossy, late] =
            [Condition::Down, Condition::Full, Condition::LosesReplies, Condition::LandsLate].map(Fault::Failing);
        // What an archive has lost cannot be restored, so a run that must restore everything has no roll-back. It has damage
        // until the operator, who keeps sound copies, first turns to the archive.
        let was_offered = world.archive.as_ref().is_some_and(|archive| archive.was_offered);
        let mut faults = vec![Fault::Slow, Fault::Uneven, Fault::CutOff, down, full, lossy, late, Fault::Stray];
        faults.extend((!was_offered).then_some(Fault::Unreadable));
        match world.setup.disaster {
            Some(_) if was_offered => {}
            Some(_) => faults.extend([Fault::Damage, Fault::Rot]),
            None => faults.extend([Fault::Damage, Fault::Rot, Fault::RollBack, Fault::LostEnd]),
        }
        let fault = world.random.pick(&faults);
        tracing::info!("the bucket meets {fault:?} at {:?}", world.now());
        world.coverage.hit(&format!("bucket: {fault:?}"));
        world.look_at_archive();
        match fault {
            Fault::Slow => bucket.set_latency(world.random.millis(20, 400)),
            Fault::Uneven => bucket.set_jitter(world.random.millis(20, 400)),
            Fault::Failing(condition) => bucket.set_condition(condition),
            Fault::CutOff => world.cut_leader_off_from_archive(),
            Fault::Damage => {
                let last = Vec::from_iter(bucket.names().into_iter().rev().filter(|it| it.contains("/log/")).take(2));
                world.random.choice(last).into_iter().for_each(|name| bucket.damage(&name, world.random.usize(12..24)));
            }
            Fault::Rot => {
                world
                    .random
                    .choice(bucket.names())
                    .into_iter()
                    .for_each(|name| bucket.damage(&name, world.random.usize(24..40)));
            }
            Fault::Unreadable => world.random.choice(bucket.names()).iter().for_each(|it| bucket.make_unreadable(it)),
            Fault::Stray => add_stray(&bucket, &mut world.random),
            Fault::RollBack => bucket.roll_back(world.random.usize(1..12)),
            Fault::LostEnd => {
                let log = bucket.undamaged().names().into_iter().rev().filter(|it| it.contains("/log/"));
                log.take(world.random.usize(1..6)).for_each(|name| bucket.remove(&name).expect("the bucket is sound"));
            }
        }
        let millis_max = if matches!(fault, Fault::CutOff) { 8000 } else { 3000 };
        if matches!(fault, Fault::Failing(Condition::LandsLate)) {
            self.lands_at = world.now() + world.random.millis(0, millis_max);
        }
        (self.is_faulty, self.next_at) = (true, world.now() + world.random.millis(100, millis_max));
    }
}

/// Makes a note of one of the bank's names, or raises a number in it far beyond any that the bank will reach.
fn add_stray(bucket: &SimBucket, random: &mut fastrand::Rng) {
    let Some(path) = random.choice(bucket.names()) else { return };
    let (_, name) = path.split_once('/').expect("every object is under the key's fingerprint");
    let starts = name.match_indices("/000000").map(|(at, _)| at + 1);
    match random.choice(Vec::from_iter(starts)) {
        Some(at) if !name.starts_with("bases/") || random.bool() => {
            bucket.add_stray(&format!("{}{}{}", &name[..at], random.pick(&["000005", "999999"]), &name[at + 6..]));
        }
        _ => bucket.add_stray(&format!("{name}.{}", random.pick(&["damaged", "worn"]))),
    }
}
