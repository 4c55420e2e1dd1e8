//! Where the names of sales are filed.
//!
//! A used name is an output of 1 in an epoch that has no keys, and whose totals count sales and are not money. A name
//! without an expiry is in [`SALES`] for ever. The others are in one epoch for each period of expiry, so that a whole
//! epoch is deleted once its names may be forgotten.
//!
//! A name has the same key in each of these epochs, and is looked up in all that are in use. So it cannot be used again
//! with another expiry, and the leader, which goes by key alone, sends back the loser of a race.

use crate::records::reserved::{FIRST_SALE_PERIOD, SALE_PERIODS};
use crate::{EpochNumber, EpochState, SALES, Timestamp, View};

/// The seconds in a period, which are 388 days. A record is looked for until the end of the period after its own.
const PERIOD: u64 = 1 << 25;
/// A name whose expiry is further off than this lasts for ever. Look-ups reach twice as far, so that they find what a
/// signer with a later time has written.
const HORIZON: u64 = PERIOD / 2;
/// An epoch takes each step this long after it could, so that a signer whose time lags does not notice.
const GRACE: u64 = PERIOD / 16;

/// Where a name with this expiry is filed, if it is used at log time `now`.
pub fn sale_epoch(expiry: Option<Timestamp>, now: Timestamp) -> EpochNumber {
    expiry.filter(|expiry| expiry.saturating_sub(now) <= HORIZON).map_or(SALES, epoch_at)
}

/// The epochs in which a name is looked up at log time `now`. They include wherever one that has not expired is filed.
pub fn sale_epochs(now: Timestamp) -> [EpochNumber; 4] {
    [SALES, epoch_at(now.saturating_sub(PERIOD)), epoch_at(now), epoch_at(now.saturating_add(PERIOD))]
}

impl View {
    /// Where a name with this expiry is filed now. That is for ever if a look-up would miss its period after log time went
    /// back, which takes a keyset that has been active for half a period.
    pub fn sale_epoch(&self, expiry: Option<Timestamp>) -> EpochNumber {
        Some(sale_epoch(expiry, self.time)).filter(|epoch| *epoch <= self.last_sale_epoch()).unwrap_or(SALES)
    }

    /// The epochs in which a name is looked up now: [`sale_epochs`], and any that were in use before log time went back.
    pub fn sale_epochs(&self) -> impl Iterator<Item = EpochNumber> + use<> {
        let near @ [.., next] = sale_epochs(self.time);
        near.into_iter().chain(next + 1..self.last_sale_epoch() + 1)
    }

    /// The earlier epochs, whose names the bank may have forgotten. They are looked in too, since after a leap of log time
    /// their names have not really expired, and are not deleted.
    pub fn past_sale_epochs(&self) -> std::ops::Range<EpochNumber> {
        epoch_at(self.epochs[0].starts_at)..sale_epochs(self.time)[1]
    }

    fn last_sale_epoch(&self) -> EpochNumber {
        epoch_at(self.active_epoch().starts_at.saturating_add(PERIOD))
    }

    /// The stage of every keyset's epoch, and of each epoch of sales that is no longer written to.
    ///
    /// Those go by the starts of keysets, since log time can go back and a stage cannot. Log time can also leap wrongly, so
    /// names are deleted only once the bank has traded through a period's worth of later keysets. One that was leapt over
    /// has issued nothing.
    pub fn stages(&self, has_issued: impl Fn(EpochNumber) -> bool) -> impl Iterator<Item = (EpochNumber, EpochState)> {
        let reached = epoch_at(self.epochs.iter().map(|epoch| epoch.opens_at).max().unwrap_or(0).saturating_sub(GRACE));
        // Only those that have stopped issuing count, so that no claim changes a stage.
        let traded = self.epochs.iter().filter(|epoch| epoch.state > EpochState::Issuing && has_issued(epoch.number));
        // This passes two more than a period holds, since those on each side of a leap may have issued for a moment.
        let mut seconds = 0;
        let outlived = traded.rev().skip(1).enumerate().find(|(index, epoch)| {
            seconds += epoch.ends_at - epoch.starts_at;
            seconds > PERIOD && *index > 0
        });
        let outlived = outlived.map_or(FIRST_SALE_PERIOD, |(_, epoch)| epoch_at(epoch.starts_at));
        let kept = outlived.min(reached - 1);
        let stage = move |epoch| (epoch, if epoch < kept { EpochState::Archived } else { EpochState::Retired });
        let sales = (epoch_at(self.epochs.iter().map(|epoch| epoch.starts_at).min().unwrap_or(0))..reached).map(stage);
        self.epochs.iter().map(|epoch| (epoch.number, epoch.state)).chain(sales)
    }
}

fn epoch_at(time: Timestamp) -> EpochNumber {
    FIRST_SALE_PERIOD + (time / PERIOD).min((SALE_PERIODS - 1).into()) as EpochNumber
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::START;
    use crate::{Command, Ledger, Schedule, is_sales};

    const YEAR: u64 = 366 * 24 * 3600;

    proptest::proptest! {
        #[test]
        fn a_name_is_found_from_before_it_is_used_until_a_year_past_its_expiry(
            used_at in 50 * PERIOD..60 * PERIOD,
            lifetime in 0..3 * PERIOD,
            lag in 0..=HORIZON,
            later in 0.0..=1.0,
        ) {
            let epoch = sale_epoch(Some(used_at + lifetime), used_at);
            proptest::prop_assert!(is_sales(epoch));
            for now in [used_at - lag, used_at + (later * (lifetime + YEAR) as f64) as u64, used_at + lifetime + YEAR] {
                proptest::prop_assert!(sale_epochs(now).contains(&epoch));
            }
        }
    }

    fn bank(active: u64) -> Ledger {
        let View { charter, mut terms, epochs, treasury_keys, members, placement, time, .. } = crate::fixture::view(1);
        terms.schedule = Schedule { active, ..Schedule::default() };
        Ledger::new(View::genesis(charter, terms, epochs[0].seed, treasury_keys[0], members, placement, time))
    }

    /// Log time reaches `now`, and every keyset that may issue a coin does.
    fn trade_at(ledger: &mut Ledger, now: Timestamp) {
        ledger.apply_command(1, &Command::Time(now));
        for epoch in ledger.view.epochs.iter().filter(|epoch| epoch.state == EpochState::Issuing) {
            ledger.totals.entry(epoch.number).or_default().issued += 1;
        }
    }

    #[test]
    fn an_epoch_is_deleted_soon_after_the_last_look_at_it_and_stays_so() {
        let (mut ledger, first) = (bank(YEAR / 52), epoch_at(START));
        for now in (START..START + 5 * YEAR).step_by(YEAR as usize / 100) {
            trade_at(&mut ledger, now);
            assert!(!sale_epochs(now - GRACE).iter().any(|epoch| ledger.is_archived(*epoch)));
            assert!((first..sale_epochs(now - YEAR / 10)[1]).all(|epoch| ledger.is_archived(epoch)));
        }
        ledger.apply_command(2, &Command::Rewind(0));
        assert!(ledger.is_archived(first));
    }

    #[test]
    fn a_leap_of_log_time_deletes_no_name() {
        for active in [YEAR / 52, YEAR / 4, YEAR, 2 * YEAR] {
            let mut ledger = bank(active);
            for now in [START, START + 9 * YEAR, START + 9 * YEAR + YEAR / 4] {
                trade_at(&mut ledger, now);
                assert!(!sale_epochs(START).iter().any(|epoch| ledger.is_archived(*epoch)));
            }
        }
    }

    #[test]
    fn only_a_name_that_expires_soon_is_ever_forgotten() {
        let now = 55 * PERIOD;
        let is_kept = |expiry| sale_epochs(now + 3 * PERIOD).contains(&sale_epoch(expiry, now));
        assert_eq!([None, Some(u64::MAX), Some(now + HORIZON)].map(is_kept), [true, true, false]);
    }
}
