//! The faults. Each scenario starts on a healthy bank under load, and leaves it healthy.

mod at_risk;
mod disks;
mod generations;
mod healing;
mod links;
mod members;
mod operator;
mod processes;
mod recovery;
mod rollback;
mod silent_zone;
mod spares;
mod steps;
mod upgrade;
mod zones;

use super::Stage;
use crate::check::Report;
use anyhow::Result;
use rustix::process::Signal;

pub struct Scenario {
    pub name: &'static str,
    pub about: &'static str,
    pub(super) play: fn(&mut Stage) -> Result<()>,
    /// Proxies add delay, so only a scenario that cuts links has them. It also gets two stores in each zone.
    pub(super) has_proxies: bool,
    /// For how many seconds a keyset is active, then spendable, then retried.
    pub(super) epochs: Option<[u64; 3]>,
    /// The fee for each coin, in thousandths.
    pub(super) fee_ppk: Option<u64>,
    /// More flags for `tallow dev`.
    pub(super) flags: &'static [&'static str],
    /// Whether it needs an earlier release to start the bank.
    pub is_upgrade: bool,
    /// Whether it must have the machine to itself.
    pub is_alone: bool,
    /// Cases in the checker's report without which the scenario proves nothing.
    pub(super) must_see: &'static [&'static str],
}

const fn plain(name: &'static str, about: &'static str, play: fn(&mut Stage) -> Result<()>) -> Scenario {
    Scenario {
        name,
        about,
        play,
        has_proxies: false,
        epochs: None,
        fee_ppk: None,
        flags: &[],
        is_upgrade: false,
        is_alone: false,
        must_see: &[],
    }
}

const fn proxied(name: &'static str, about: &'static str, play: fn(&mut Stage) -> Result<()>) -> Scenario {
    Scenario { has_proxies: true, ..plain(name, about, play) }
}

const fn spared(name: &'static str, about: &'static str, play: fn(&mut Stage) -> Result<()>) -> Scenario {
    Scenario { flags: &["--sequencers=2"], ..plain(name, about, play) }
}

const fn upgrading(name: &'static str, about: &'static str, play: fn(&mut Stage) -> Result<()>) -> Scenario {
    Scenario { is_upgrade: true, ..plain(name, about, play) }
}

/// A scenario in which spends really are lost.
const fn lossy(scenario: Scenario) -> Scenario {
    Scenario { must_see: &[Report::FORGOTTEN], ..scenario }
}

/// The longest come first, so that they start first.
pub const SCENARIOS: &[Scenario] = &[
    lossy(plain("stray", "Recovers without a zone that alone holds spends, and then starts it", |stage| {
        recovery::stray(stage, Signal::KILL)
    })),
    lossy(plain("frozen-stray", "Recovers without a zone that alone holds spends, and then wakes it", |stage| {
        recovery::stray(stage, Signal::STOP)
    })),
    proxied("cut-zones", "Cuts each zone off", |stage| links::cut_zones(stage, true, true)),
    proxied("mute-zones", "Loses all that each zone sends to the others", |stage| links::cut_zones(stage, true, false)),
    proxied("deaf-zones", "Loses all that is sent to each zone", |stage| links::cut_zones(stage, false, true)),
    plain("recover-killed", "Kills `tallow recover` at random points, and runs it again", recovery::killed),
    lossy(proxied(
        "sudden-loss",
        "Loses every log at once, with spends that only signers know of",
        recovery::sudden_loss,
    )),
    lossy(plain(
        "rival-generation",
        "Recovers from backups without a zone that is two recoveries further, and then starts it",
        generations::rival,
    )),
    lossy(plain(
        "signers-remember",
        "Restores every log and store, and restarts the signers",
        generations::signers_remember,
    )),
    plain("at-risk", "With `at_risk = 0`, loses the bucket, the power, and then every disk", at_risk::nothing_at_risk),
    plain("recover-raced", "Runs `tallow recover` twice at once", recovery::raced),
    plain("recover-undone", "Puts back disks from before a recovery", recovery::undone),
    plain("old-logs", "Rolls back the only two logs that hold some spends", rollback::old_logs),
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
    Scenario {
        fee_ppk: Some(400),
        must_see: &[Report::DISGUISED],
        ..plain(
            "fees",
            "The same in a bank with a fee, while retries change all that the spend id leaves out",
            processes::leader,
        )
    },
    plain("each-role", "Kills and pauses a follower, a signer, a store and a gateway", processes::each_role),
    plain("stay-down", "Leaves a signer, a store and a follower dead, then frozen", processes::stay_down),
    proxied("stale-nodes", "Keeps stores behind the log, and a deposed leader in the dark", links::stale_nodes),
    proxied("lost-reply", "Kills the signers after a commit and before their reply", links::lost_reply),
    plain("kill-all", "Kills every process at once, with and without the sequencers' markers", processes::kill_all),
    plain("replace", "Replaces the leader, a dead follower and a dead store", members::replace),
    Scenario {
        flags: &["--sequencers=2", "--spare-stores=2", "--heal-after=2s"],
        ..plain(
            "one-by-one",
            "Destroys machines in turn, each once the last is healed, until a zone has no spare",
            healing::one_by_one,
        )
    },
    Scenario {
        flags: &["--spare-stores=1", "--heal-after=2s"],
        ..plain(
            "lose-store",
            "Leaves a store dead until a spare has taken its ranges, and then starts it",
            healing::lose_store,
        )
    },
    plain("move-ranges", "Adds a store to each zone, and then removes the first ones", members::move_ranges),
    // Other work on its two cores can pause the leader, and that rightly causes an election.
    Scenario {
        is_alone: true,
        ..plain("saturate", "Offers more than the bank can clear, which must cause no election", processes::saturate)
    },
    proxied("lose-zone", "Destroys the leader's zone, disks and all", zones::lose_zone),
    spared("zone-then-one", "With spares, kills a zone, and 5 s later one more machine", spares::zone_then_one),
    spared("lost-sequencer", "With spares, destroys the leader, and 5 s later another zone", spares::lost_sequencer),
    proxied("no-leader", "Asks about past spends while no two zones can talk", zones::no_leader),
    plain("rolling-restart", "Reboots one zone at a time", zones::rolling_restart),
    plain("rotate-keys", "Replaces the seed and the certificates", members::rotate_keys),
    plain("freeze", "Freezes every keyset, and changes the leader", members::freeze),
    Scenario {
        epochs: Some([3, 4, 4]),
        must_see: &["states that came from tombstones"],
        ..plain("recover-epochs", "Rolls the logs back over the whole lives of short epochs", recovery::through_epochs)
    },
    plain("recover-moving", "Rolls the logs back while ranges are moving", recovery::while_moving),
    plain("old-followers", "Rolls back two logs while the third holds everything", rollback::old_followers),
    plain("empty-logs", "Empties two logs while the third is behind", rollback::empty_logs),
    lossy(plain(
        "all-disks-old",
        "Restores every machine from a backup, after `tallow status` has seen more",
        rollback::all_disks_old,
    )),
    lossy(plain(
        "last-nights-backup",
        "Restores every machine from a backup of nine hours ago, which nobody has seen past. It needs `cc`",
        rollback::last_nights_backup,
    )),
    plain("format-all", "Creates the bank again on empty disks", rollback::format_all),
    plain("format-logs", "Formats the logs again, beside stores that hold every spend", rollback::format_logs),
    plain("all-logs-old", "Rolls back all three logs", rollback::all_logs_old),
    plain("memory-image", "Resumes a sequencer from an old image of its disk and memory", rollback::memory_image),
    proxied("copied-disk", "Runs a copy of a sequencer beside its original", rollback::copied_disk),
    plain("damaged-log", "After a power cut, brings back a damaged log and one that is behind", |stage| {
        rollback::vouch_after_power_cut(stage, true)
    }),
    plain("false-vouch", "After a power cut, brings back an old log and one that is behind", |stage| {
        rollback::vouch_after_power_cut(stage, false)
    }),
    plain("zone-and-reboot", "Reboots a zone while another is down", silent_zone::after_reboot),
    plain("two-zones-back", "Brings back only two zones after a power cut", silent_zone::after_power_cut),
    plain(
        "leader-back-last",
        "Recovers without a leader that has claims which it never sent",
        silent_zone::with_unsent_claims,
    ),
    plain("recover-needless", "Runs `tallow recover` on a bank that is serving", recovery::needless),
    lossy(proxied("short-range", "Loses spends from the logs and from some ranges", recovery::short_range)),
    lossy(proxied("empty-range", "Empties every replica of some ranges", recovery::empty_range)),
    lossy(plain("restored-logs", "Restores all three logs from backups after a power cut", recovery::restored_logs)),
    upgrading("upgrade", "Kills an earlier release under load, and starts this one", upgrade::plain),
    upgrading("upgrade-dead-nodes", "Upgrades while a store and a signer are dead", upgrade::dead_nodes),
    upgrading("upgrade-recovered", "Upgrades a bank that was recovered twice, and restores a zone", upgrade::recovered),
    upgrading("upgrade-killed", "Kills sequencers during an upgrade", upgrade::interrupted),
    upgrading("upgrade-old-logs", "Rolls logs back, and then upgrades", |stage| upgrade::old_logs(stage, true)),
    upgrading("upgrade-undone", "Upgrades, and then puts the earlier release's logs back", |stage| {
        upgrade::old_logs(stage, false)
    }),
];
