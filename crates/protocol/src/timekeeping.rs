//! What the log remembers about the sequencers' clocks, so that any leader can tell how much time has passed.

use crate::{Clocks, Ledger, NodeId, Timestamp, Uptime};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;

/// After every machine has rebooted, a bank whose newest entry is older than this waits for an operator.
const OUTAGE_SECONDS_MAX: u64 = 600;
/// How far a reading of uptime may fall short because it was a long time on its way.
const READING_DELAY_MILLIS_MAX: u64 = 10_000;

/// The evidence that limits log time. It is empty until the first leader has heard a quorum's clocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timekeeping {
    /// The latest anchor of each voter.
    pub anchors: Vec<Anchor>,
    /// Present from a reboot of every machine until log time has made up for it.
    pub outage: Option<Outage>,
    /// Whether the wall clocks have jumped ahead. It keeps a later reboot from passing the jump off as an outage.
    pub is_disputed: bool,
}

/// Ties one machine's uptime to the time. Until that machine reboots, its uptime tells the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    /// The sequencer on the machine.
    pub node: NodeId,
    /// Its uptime at `time_millis`.
    pub uptime: Uptime,
    /// Milliseconds since 1970.
    pub time_millis: u64,
}

/// A stretch of time that no machine's uptime covers. The anchors set since then count it as zero.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outage {
    /// The anchors from before. A machine that turns out not to have rebooted measures the outage after all.
    pub anchors: Vec<Anchor>,
    /// What the wall clocks said of it, once that was plausible.
    pub estimate: Option<OutageEstimate>,
}

/// The length of an outage according to the wall clocks. A later jump of the clocks adds nothing to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutageEstimate {
    /// The length.
    pub length_millis: u64,
    /// The time, by the anchors, from which log time may make up for it.
    pub trusted_from_millis: u64,
}

impl Anchor {
    /// The uptime since this anchor was set, in milliseconds, or `None` if the machine has rebooted.
    ///
    /// A container can restart with the same boot id and an uptime of its own. So an uptime that has grown by less than
    /// log time has since the anchor counts as a reboot too. Log time may gain a thousandth, since it follows drift.
    pub fn age(&self, uptime: Uptime, log_time: Timestamp) -> Option<i64> {
        let logged = log_time.saturating_mul(1000).saturating_sub(self.time_millis);
        let expected = self.uptime.millis.saturating_add(logged - logged / 1000);
        let is_same_run =
            uptime.boot == self.uptime.boot && uptime.millis.saturating_add(READING_DELAY_MILLIS_MAX) >= expected;
        uptime.millis.checked_signed_diff(self.uptime.millis).filter(|_| is_same_run)
    }
}

impl Timekeeping {
    /// The part of `log_time` that the present anchors' uptimes must bear out. None covers time made up for an outage.
    pub fn measured_part(&self, log_time: Timestamp) -> Timestamp {
        if self.outage.is_some() { 0 } else { log_time }
    }
}

impl Ledger {
    /// Whether a bank whose log ends in this ledger cannot tell a long outage from a restore of every disk.
    ///
    /// `clocks` are those of the sequencers in reach. One machine that has stayed up ends the doubt, and so do two wall
    /// clocks that put the newest entry within ten minutes of now. A clock that is far behind it proves nothing.
    pub fn may_be_restored(&self, clocks: &BTreeMap<NodeId, Clocks>) -> bool {
        let (timekeeping, newest) = (&self.timekeeping, self.view.time);
        let has_stayed_up = |anchors: &[Anchor], log_time| {
            anchors
                .iter()
                .any(|anchor| clocks.get(&anchor.node).and_then(|it| anchor.age(it.uptime, log_time)).is_some())
        };
        let is_new_bank = timekeeping.anchors.is_empty() && self.totals.is_empty();
        if is_new_bank
            || has_stayed_up(&timekeeping.anchors, timekeeping.measured_part(newest))
            || timekeeping.outage.as_ref().is_some_and(|outage| has_stayed_up(&outage.anchors, newest))
        {
            return false;
        }
        let is_reassuring = |clocks: &&Clocks| {
            let (now, uptime) = (clocks.wall_millis / 1000, clocks.uptime.millis / 1000);
            // Release 0.1.0 set no anchors, so only the time of a machine's boot shows that it has stayed up.
            let is_upgrade = timekeeping.anchors.is_empty() && now.saturating_sub(uptime) <= newest;
            is_upgrade || now.abs_diff(newest) <= OUTAGE_SECONDS_MAX
        };
        clocks.values().filter(is_reassuring).count() < 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{self, START};
    use std::time::Duration;

    const HOUR: i64 = 3600;

    /// Whether a bank is in doubt if each machine has this boot id and uptime, and its clock this far past the log.
    fn is_in_doubt(ledger: &Ledger, machines: &[(u64, u64, i64)]) -> bool {
        let clocks = |&(boot, uptime, age): &(u64, u64, i64)| {
            let wall = Duration::from_secs(START.saturating_add_signed(age));
            Clocks::new(wall, Uptime::new(boot, Duration::from_secs(uptime)))
        };
        ledger.may_be_restored(&(1..).map(NodeId).zip(machines.iter().map(clocks)).collect())
    }

    #[test]
    fn the_doubt_needs_every_machine_to_have_rebooted_and_no_two_clocks_to_be_near() {
        let mut ledger = Ledger::new(fixture::view(1));
        assert!(!is_in_doubt(&ledger, &[(1, 5, 72 * HOUR); 3]), "a new bank may start days after it was made");
        let (uptime, time_millis) = (Uptime::new(0, Duration::from_secs(5)), (START - 500) * 1000);
        ledger.timekeeping.anchors = (1..=3).map(|id| Anchor { node: NodeId(id), uptime, time_millis }).collect();
        let rebooted = |ages: [i64; 3]| is_in_doubt(&ledger, &ages.map(|age| (1, 5, age)));
        assert_eq!([[600; 3], [0, 0, HOUR], [0, 0, -HOUR]].map(rebooted), [false; 3]);
        assert_eq!([[601; 3], [0, HOUR, HOUR], [-HOUR; 3], [-HOUR, 0, HOUR]].map(rebooted), [true; 4]);
        assert!(!is_in_doubt(&ledger, &[(1, 5, HOUR), (1, 5, HOUR), (0, 4105, HOUR)]));
        assert!(is_in_doubt(&ledger, &[(0, 60, HOUR); 3]), "these uptimes have gone back since the newest entry");
    }

    #[test]
    fn a_bank_of_the_first_release_is_in_doubt_only_if_its_machines_booted_after_its_newest_entry() {
        let mut ledger = Ledger::new(fixture::view(1));
        ledger.totals.insert(1, Default::default());
        let with = |machine| is_in_doubt(&ledger, &[machine; 3]);
        assert_eq!([(1, 5, 60), (1, 7200, HOUR), (1, 5, -HOUR), (1, 60, HOUR)].map(with), [false, false, false, true]);
    }
}
