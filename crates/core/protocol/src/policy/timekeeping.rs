//! What the log remembers about the sequencers' clocks, so that any leader can tell how much time has passed.

use crate::{NodeId, Timestamp, Uptime};
use borsh::{BorshDeserialize, BorshSerialize};

/// How far a reading of uptime may fall short because it was a long time on its way.
const READING_DELAY_MILLIS_MAX: u64 = 10_000;

/// The evidence that limits log time. It is empty until the first leader has heard a quorum's clocks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timekeeping {
    /// The latest anchor of each sequencer.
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

/// The length of an outage according to the wall clocks. Once it is accepted, a jump of the clocks adds nothing to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutageEstimate {
    /// The length.
    pub length_millis: u64,
    /// The time, by the anchors, from which log time may make up for it. It may be [`Self::UNCONFIRMED`].
    pub trusted_from_millis: u64,
}

impl Outage {
    /// The estimate, if log time may act on it.
    pub fn accepted(&self) -> Option<OutageEstimate> {
        self.estimate.filter(|estimate| estimate.trusted_from_millis != OutageEstimate::UNCONFIRMED)
    }
}

impl OutageEstimate {
    /// Marks a length that awaits a second opinion. It only dates the log's entries for an operator, and follows the clocks.
    pub const UNCONFIRMED: u64 = u64::MAX;
    /// How many seconds of an outage are made up for in each second. It leaves time to answer the alarm.
    pub const CATCH_UP_RATE: u64 = 9;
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{self, START};
    use crate::{Ledger, format_time};

    /// log-2
    #[test]
    fn the_time_of_an_entry_counts_the_outage_that_log_time_still_owes() {
        let written_at = |logged, outage| {
            let mut ledger = Ledger::new(fixture::view(1));
            (ledger.view.time, ledger.timekeeping.outage) = (START + logged, outage);
            ledger.describe_written_at()
        };
        let at = |seconds| format_time(START + seconds).to_string();
        let estimate = Some(OutageEstimate { length_millis: 900_000, trusted_from_millis: (START + 300) * 1000 });
        let outage = |estimate| Some(Outage { anchors: Vec::new(), estimate });
        assert_eq!(written_at(20, None), at(20));
        assert_eq!(written_at(20, outage(estimate)), at(920));
        assert_eq!(written_at(300 + 500, outage(estimate)), at(900 + 300 + 50));
        assert!(written_at(20, outage(None)).starts_with(&format!("{} or later", at(20))));
    }
}
