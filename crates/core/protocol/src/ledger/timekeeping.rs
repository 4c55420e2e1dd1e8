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

    /// The furthest time that these other histories have reached and this one has not, or else zero.
    ///
    /// A time that was never measured does not count, and nor does one at which no coin existed.
    pub fn time_to_inherit<'a>(&self, others: impl Iterator<Item = &'a Self>) -> Timestamp {
        let reached = |it: &Self| it.furthest_time.max(if it.is_time_binding() { it.view.time } else { 0 });
        others.map(reached).filter(|time| *time > self.furthest_time.max(self.view.time)).max().unwrap_or(0)
    }

    /// Whether a sale that is late by its log time must stay so for ever.
    pub fn is_time_binding(&self) -> bool {
        !self.timekeeping.anchors.is_empty() && !self.totals.is_empty()
    }

    pub(super) fn inherit_time(&mut self, time: Timestamp) {
        // A daybook that was opened later would begin at the furthest time, and lack the days until then.
        if self.lacks_daybook_at(time) {
            self.daybook = Some(self.daybook_or_new());
        }
        self.furthest_time = self.furthest_time.max(time);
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

#[cfg(test)]
mod tests {
    use crate::fixture::{self, START, claim, write};
    use crate::{Anchor, Command, Kind, Ledger, NodeId, Recovery, Term, Uptime, day_of};

    const LATER: u64 = START + 3 * 86_400;

    fn ledger_at(time: u64) -> Ledger {
        let mut ledger = Ledger::new(fixture::view(1));
        ledger.apply_claim(&claim([write(Kind::Note, 1, 1, 8), write(Kind::Output, 1, 1, 8)]));
        ledger.timekeeping.anchors.push(Anchor { node: NodeId(1), uptime: Uptime::default(), time_millis: 0 });
        ledger.view.time = time;
        ledger
    }

    /// A restore with slow clocks could otherwise clear a sale that the lost history had refused as late (kb-16).
    #[test]
    fn a_recovery_keeps_the_furthest_time_of_every_history_that_it_reads() {
        let (mut kept, later) = (ledger_at(START), ledger_at(LATER));
        let rewound = Ledger { furthest_time: LATER + 5, ..ledger_at(START) };
        let unmeasured = Ledger { timekeeping: Default::default(), ..ledger_at(LATER + 9) };
        assert_eq!(kept.time_to_inherit([&later, &rewound, &unmeasured].into_iter()), LATER + 5);
        assert_eq!(later.time_to_inherit([&kept, &later].into_iter()), 0);

        let recovery = Recovery::new(Term::default(), Vec::new());
        kept.apply_recovery(1, &Recovery { furthest_time: LATER, ..recovery.clone() });
        kept.apply_recovery(2, &recovery);
        kept.apply_command(3, &Command::Time(LATER));
        assert_eq!((kept.furthest_time, kept.statement_days().start), (LATER, day_of(START)));
    }
}
