//! The faults. Each scenario starts on a healthy bank under load, and leaves it healthy.

mod disks;
mod links;
mod members;
mod processes;
mod steps;

use super::Stage;
use anyhow::Result;

pub struct Scenario {
    pub name: &'static str,
    pub about: &'static str,
    pub(super) play: fn(&mut Stage) -> Result<()>,
    /// Proxies add delay, so only a scenario that cuts links has them. It also gets two stores in each zone.
    pub(super) has_proxies: bool,
    /// For how many seconds a keyset is active, then spendable, then retried.
    pub(super) epochs: Option<[u64; 3]>,
    /// Cases in the checker's report without which the scenario proves nothing.
    pub(super) must_see: &'static [&'static str],
}

const fn plain(name: &'static str, about: &'static str, play: fn(&mut Stage) -> Result<()>) -> Scenario {
    Scenario { name, about, play, has_proxies: false, epochs: None, must_see: &[] }
}

const fn proxied(name: &'static str, about: &'static str, play: fn(&mut Stage) -> Result<()>) -> Scenario {
    Scenario { has_proxies: true, ..plain(name, about, play) }
}

/// The longest come first, so that they start first.
pub const SCENARIOS: &[Scenario] = &[
    proxied("cut-zones", "Cuts each zone off", |stage| links::cut_zones(stage, true, true)),
    proxied("mute-zones", "Loses all that each zone sends to the others", |stage| links::cut_zones(stage, true, false)),
    proxied("deaf-zones", "Loses all that is sent to each zone", |stage| links::cut_zones(stage, false, true)),
    plain("store-disks", "Gives a store an old disk, an empty one, and then two stores empty ones", disks::store_disks),
    plain("store-bits", "Flips bits in stores' files, running and stopped", |stage| disks::flip_bits(stage, "store")),
    plain("log-bits", "Flips bits in sequencers' files, running and stopped", |stage| {
        disks::flip_bits(stage, "sequencer")
    }),
    Scenario {
        epochs: Some([3, 4, 4]),
        must_see: &["\"too old\"", "states that came from tombstones"],
        ..proxied("epochs", "Random faults through the whole lives of short epochs", links::epochs)
    },
    proxied("random", "Random kills, pauses and cuts, several at once", links::random),
    plain(
        "sequencer-disks",
        "Gives an old or empty disk to a sequencer that alone could keep spends",
        disks::sequencer_disks,
    ),
    plain("full-disks", "Fails every write of the leader, a follower and a store", disks::full_disks),
    plain("leader", "Kills, pauses and stops the leader", processes::leader),
    plain("each-role", "Kills and pauses a follower, a signer, a store and a gateway", processes::each_role),
    plain("stay-down", "Leaves a signer, a store and a follower dead, then frozen", processes::stay_down),
    proxied("stale-nodes", "Keeps stores behind the log, and a deposed leader in the dark", links::stale_nodes),
    proxied("lost-reply", "Kills the signers after a commit and before their reply", links::lost_reply),
    plain("kill-all", "Kills every process at once, with and without the sequencers' markers", processes::kill_all),
    plain("replace", "Replaces the leader, a dead follower and a dead store", members::replace),
    plain("move-ranges", "Adds a store to each zone, and then removes the first ones", members::move_ranges),
    plain("saturate", "Offers more than the bank can clear, which must cause no election", processes::saturate),
];
