//! What the ledger says of log time.

use crate::{Ledger, OutageEstimate, format_time};

impl Ledger {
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
