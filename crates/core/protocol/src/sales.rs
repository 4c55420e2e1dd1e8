//! Where the names of sales are filed.
//!
//! A used name is an output of 1 in an epoch that has no keys, and whose totals count sales and are not money. A name
//! without an expiry is in [`SALES`] for ever. The others are in one epoch for each period of expiry, so that a whole
//! epoch is deleted once nobody looks in it any more.
//!
//! A name has the same key in each of these epochs, and is looked up in all that are in use. So it cannot be used again
//! with another expiry, and the leader, which goes by key alone, sends back the loser of a race.

use crate::{EpochNumber, EpochState, Timestamp, View};

/// Where the names that last for ever are filed.
pub const SALES: EpochNumber = EpochNumber::MAX - 2;
/// In how many epochs a name is looked up.
pub const SALE_LOOKUPS: usize = 4;

/// The epoch of the first period since 1970.
const FIRST: EpochNumber = 1 << 31;
/// How many numbers are set aside for periods: a million years' worth.
const PERIODS: EpochNumber = 1 << 20;
/// The seconds in a period, which are 388 days. A record is looked for until the end of the period after its own.
const PERIOD: u64 = 1 << 25;
/// A name whose expiry is further off than this lasts for ever. Look-ups reach twice as far, so that they find what a
/// signer with a later time has written.
const HORIZON: u64 = PERIOD / 2;
/// An epoch takes each step this long after it could, so that a signer whose time lags does not notice.
const GRACE: u64 = PERIOD / 16;

/// Whether the epoch holds the names of sales.
#[inline]
pub fn is_sales(epoch: EpochNumber) -> bool {
    epoch == SALES || (FIRST..FIRST + PERIODS).contains(&epoch)
}

/// Where a name with this expiry is filed, if it is used at log time `now`.
pub fn sale_epoch(expiry: Option<Timestamp>, now: Timestamp) -> EpochNumber {
    expiry.filter(|expiry| expiry.saturating_sub(now) <= HORIZON).map_or(SALES, epoch_at)
}

/// The epochs in which a name is looked up at log time `now`. They include wherever one that has not expired is filed.
pub fn sale_epochs(now: Timestamp) -> [EpochNumber; SALE_LOOKUPS] {
    [SALES, epoch_at(now.saturating_sub(PERIOD)), epoch_at(now), epoch_at(now.saturating_add(PERIOD))]
}

impl View {
    /// The stage of every keyset's epoch, and of each epoch of sales that is no longer written to.
    ///
    /// Those go by the start of the latest keyset, since log time can go back and a stage cannot.
    pub fn stages(&self) -> impl Iterator<Item = (EpochNumber, EpochState)> {
        let starts = || self.epochs.iter().map(|epoch| epoch.starts_at);
        let reached = epoch_at(starts().max().unwrap_or(0).saturating_sub(self.charter.schedule.active + GRACE));
        let stage = move |epoch| (epoch, if epoch + 1 < reached { EpochState::Archived } else { EpochState::Retired });
        let sales = (epoch_at(starts().min().unwrap_or(0))..reached).map(stage);
        self.epochs.iter().map(|epoch| (epoch.number, epoch.state)).chain(sales)
    }

    /// Whether the stores have deleted the records of an epoch, but for any tombstones.
    pub fn is_archived(&self, epoch: EpochNumber) -> bool {
        match self.epoch(epoch) {
            Some(keyset) => keyset.state == EpochState::Archived,
            None => is_sales(epoch) && self.stages().any(|stage| stage == (epoch, EpochState::Archived)),
        }
    }
}

fn epoch_at(time: Timestamp) -> EpochNumber {
    FIRST + (time / PERIOD).min((PERIODS - 1).into()) as EpochNumber
}

#[cfg(test)]
mod tests {
    use super::*;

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

    #[test]
    fn an_epoch_is_deleted_soon_after_the_last_look_at_it_and_stays_so() {
        let mut view = crate::fixture::view(1);
        view.charter.schedule.active = YEAR / 52;
        let first = epoch_at(view.time);
        for now in (view.time..view.time + 5 * YEAR).step_by(YEAR as usize / 100) {
            view.apply(1, &crate::Command::Time(now));
            assert!(!sale_epochs(now - GRACE).iter().any(|epoch| view.is_archived(*epoch)));
            assert!((first..sale_epochs(now - YEAR / 10)[1]).all(|epoch| view.is_archived(epoch)));
        }
        view.apply(2, &crate::Command::Rewind(0));
        assert!(view.is_archived(first));
    }

    #[test]
    fn only_a_name_that_expires_soon_is_ever_forgotten() {
        let now = 55 * PERIOD;
        let is_kept = |expiry| sale_epochs(now + 3 * PERIOD).contains(&sale_epoch(expiry, now));
        assert_eq!([None, Some(u64::MAX), Some(now + HORIZON)].map(is_kept), [true, true, false]);
    }
}
