//! The alarm for claims that no honest signer with secret keys should make, and when it clears.

use std::collections::BTreeSet;
use std::time::Duration;
use tallow_protocol::{EpochNumber, EpochState, Ledger, Objection, View};

/// An alarm that only an event can show stays raised for this long after the last such event.
pub(crate) const MEMORY: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub(crate) struct BooksAlarm {
    /// The keysets whose overdraft is no longer news. The alarm for those is in the ledger, since stolen keys stay stolen.
    reported: BTreeSet<EpochNumber>,
    /// The sum of the accepted losses under which those were refused.
    accepted: u128,
    /// The latest objection of any other kind, and when it was made.
    latest: Option<(Objection, Duration)>,
}

impl BooksAlarm {
    /// Takes in an objection, and says whether it is news.
    pub fn note(&mut self, objection: Objection, view: &View, now: Duration) -> bool {
        match objection {
            // Any customer can bring these about, and the ledger shows them.
            Objection::MintsHeld | Objection::HadExpired | Objection::Restricted(_) => false,
            // The treasury's caller is told, and no customer waits.
            Objection::NothingLost => false,
            Objection::Overdraft(epoch) if view.epoch(epoch).is_some() => self.reported.insert(epoch),
            _ => self.latest.replace((objection, now)).is_none_or(|(last, _)| last != objection),
        }
    }

    pub fn expire(&mut self, now: Duration) {
        self.latest.take_if(|(_, at)| now - *at >= MEMORY);
    }

    /// Forgets the overdrafts that were refused before an operator allowed more. One that is refused again is news.
    pub fn allow(&mut self, accepted: u128) {
        if std::mem::replace(&mut self.accepted, accepted) < accepted {
            self.reported.clear();
            self.latest.take_if(|(objection, _)| matches!(objection, Objection::Overdraft(_)));
        }
    }

    /// An overdraft is a danger only while the coins of its epoch can be spent.
    pub fn objection(&self, ledger: &Ledger) -> Option<Objection> {
        let is_open = |number: &EpochNumber| {
            ledger.view.epoch(*number).is_some_and(|epoch| epoch.state <= EpochState::Retired && !epoch.frozen)
        };
        let overdraft = ledger.refused_overdrafts.iter().copied().find(is_open).map(Objection::Overdraft);
        overdraft.or(self.latest.map(|(objection, _)| objection))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::{Command, fixture};

    #[test]
    fn an_overdraft_is_news_once_for_each_amount_that_is_allowed() {
        let (mut alarm, view) = (BooksAlarm::default(), fixture::view(1));
        let is_news = [0, 0, 1, 1].map(|accepted| {
            alarm.allow(accepted);
            alarm.note(Objection::Overdraft(1), &view, Duration::ZERO)
        });
        assert_eq!(is_news, [true, false, true, false]);
    }

    #[test]
    fn each_cause_raises_the_alarm_for_as_long_as_it_lasts() {
        let (mut alarm, mut ledger) = (BooksAlarm::default(), Ledger::new(fixture::view(1)));
        alarm.note(Objection::MintsHeld, &ledger.view, Duration::ZERO);
        assert_eq!(alarm.objection(&ledger), None);

        alarm.note(Objection::CreatesValue, &ledger.view, Duration::ZERO);
        alarm.expire(MEMORY / 2);
        assert_eq!(alarm.objection(&ledger), Some(Objection::CreatesValue));
        ledger.apply_command(1, &Command::Overdrawn(1));
        alarm.expire(100 * MEMORY);
        for (position, frozen) in [(1, true), (2, false)] {
            assert_eq!(alarm.objection(&ledger).is_some(), frozen);
            ledger.apply_command(position, &Command::Freeze { epoch: 1, frozen });
        }
        ledger.apply_command(3, &Command::RaiseLoss(0));
        assert_eq!(alarm.objection(&ledger), Some(Objection::Overdraft(1)));
        ledger.apply_command(4, &Command::RaiseLoss(1));
        assert_eq!(alarm.objection(&ledger), None);
    }
}
