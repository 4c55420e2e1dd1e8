//! What the ledger says of log time.

use crate::{Claim, Epoch, Ledger, OutageEstimate, Timestamp, format_time, is_sales};

impl Claim {
    /// Whether its request is refused for good at this time. A treasury's order that has expired only needs signing again,
    /// but a sale is late whoever pays for it.
    pub fn is_refused_as_late(&self, time: Timestamp) -> bool {
        self.is_late(time) && (!self.is_by_treasury() || self.writes.iter().any(|write| is_sales(write.epoch)))
    }
}

impl Ledger {
    /// Whether a history that is lost may have reached a later log time than this one has.
    pub fn may_lack_time(&self) -> bool {
        self.given_up_before() > self.time_regained_in
    }

    /// Whether the request behind this claim would be refused for good, if log time were this late.
    pub fn would_refuse_at(&self, time: Timestamp, claim: &Claim) -> bool {
        let aged = |it: &Epoch| Epoch { state: it.state_due(self.view.terms.schedule.retry_window, time), ..*it };
        claim.is_refused_as_late(time)
            || claim
                .writes
                .iter()
                .any(|write| self.view.epoch(write.epoch).is_some_and(|it| aged(it).refuses(write, claim)))
    }

    /// When the last entry in this ledger was written, in words for an operator.
    ///
    /// That is not its log time if an earlier outage had not been made up for by then.
    pub fn describe_written_at(&self) -> String {
        let Some(outage) = &self.timekeeping.outage else { return format_time(self.view.time).to_string() };
        let Some(OutageEstimate { length_millis, trusted_from_millis }) = outage.estimate else {
            return format!("{} or later (log time was behind)", format_time(self.view.time));
        };
        let logged = self.view.time.saturating_mul(1000);
        let hastened = logged.saturating_sub(trusted_from_millis);
        let made_up = hastened - hastened / (OutageEstimate::CATCH_UP_RATE + 1);
        format_time(logged.saturating_add(length_millis.saturating_sub(made_up)) / 1000).to_string()
    }
}
