//! A start script that always says `--new-bank`, on machines whose disks have been emptied.

use super::{Later, Nemesis};
use crate::world::{Death, true_wall_clock};
use crate::{Dice, World};
use tallow_admin::{Founder, FounderDisk, Permit};
use tallow_protocol::NodeId;

const DAY: u64 = 24 * 60 * 60;

impl Nemesis {
    /// A bank that has lost every disk and refuses to be created again has nothing left to check. So if the script is
    /// refused, only `victim` loses its disk, and otherwise every node does.
    pub(super) fn new_bank_again(&mut self, victim: NodeId, world: &mut World) {
        if any_slip(world).check().is_err() {
            return self.plan(world.now(), Later::SwapDisk(victim, world.empty_disk()));
        }
        for id in world.ids(|member| !member.role.is_command()) {
            world.end(id, Death::PowerLoss);
            world.observer.saved.swap_disk(id);
            world.node(id).disk = world.empty_disk();
            if world.genesis.member(id).is_some() {
                world.create(id);
            }
        }
    }
}

/// What the machines know. Each case leaves just one piece of evidence that the bank has run.
fn any_slip(world: &mut World) -> Founder {
    let (issued_at, now) = (world.genesis.time, true_wall_clock(world.now()).as_secs());
    let permit = Some(Permit { issued_at, expires_at: issued_at + 3 * DAY });
    let unspoilt = Founder { disk: FounderDisk::Empty, permit, has_used_permit: false, now };
    world.random.pick(&[
        // The bundles are read-only, or were copied again from before the first start.
        Founder { has_used_permit: true, ..unspoilt },
        // The machines are new, and have bundles from the operator, from the vault or from format version 1.
        Founder { permit: None, ..unspoilt },
        // The machines are new and have the first bundles, a week later, perhaps with clocks that were never set.
        Founder { now: now + 7 * DAY, ..unspoilt },
        Founder { now: 0, ..unspoilt },
    ])
}
