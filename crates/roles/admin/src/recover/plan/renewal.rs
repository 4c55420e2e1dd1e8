//! A loss ends the active keyset.
//!
//! Wallets derive a keyset's outputs from a counter, and their restores stop at a long run of unsigned ones. Lost outputs
//! make such a run, which would hide every later coin of that keyset. In a new keyset the counters start again.
//!
//! A restore can forget recoveries too, and with them the keysets that they opened. So an epoch's *heirs* follow from it
//! alone, and several open at once. Each later loss makes the next of them active.

use std::iter::successors;
use tallow_protocol::{Amendment, Command, Epoch, EpochState, Timestamp, View};

/// A clock that is more epochs than this past the log's is taken to be wrong.
const EPOCHS_BEHIND_MAX: u64 = 4;
/// A bank that is restored has every keyset of a forgotten history, unless that had more losses than this in one epoch.
const HEIRS: usize = 4;

/// Amends `parent` further, so that a new keyset takes the place of the one that is active by the operator's clock.
pub(in crate::recover) fn renewed(parent: &View, amendment: Option<&Amendment>, clock: Timestamp) -> Amendment {
    let view = parent.amended(amendment);
    let epochs = renewed_epochs(view.clone(), clock);
    Amendment { epochs, ..amendment.cloned().unwrap_or_else(|| view.into()) }
}

/// The next epoch stays, so the bank goes on to open the same keysets as the lost history did, and strands no coins.
fn renewed_epochs(mut view: View, clock: Timestamp) -> Vec<Epoch> {
    let first = view.epochs.len() - 2;
    if clock < view.active_epoch().ends_at + EPOCHS_BEHIND_MAX * view.terms.schedule.active {
        let (mut later, frozen) = (view.clone(), view.epochs.iter().rev().take(2).all(|epoch| epoch.frozen));
        later.apply(0, &Command::Time(clock));
        // One clock must not make coins expire.
        let opened = later.epochs.split_off(view.epochs.len());
        view.epochs.extend(opened.into_iter().map(|epoch| Epoch { state: EpochState::Issuing, frozen, ..epoch }));
    }
    let mut heir = None;
    for index in first..view.epochs.len() - 1 {
        let once_active = view.epochs[index];
        heir = open_heirs(&mut view, once_active);
    }
    if let Some(heir) = heir {
        view.epochs.retain(|epoch| epoch.number != heir.number);
        let next = view.epochs.len() - 1;
        let waits = |it: &Epoch| it.starts_at == heir.starts_at && it.expires_at > heir.expires_at;
        let ended = view.epochs[..next].iter_mut().filter(|it| it.seed != heir.seed || !waits(it));
        ended.for_each(|epoch| epoch.state = epoch.state.max(EpochState::Retired));
        view.epochs.insert(next, heir);
    }
    view.epochs
}

/// Opens more heirs of `old` unless one still issues. Returns the first that does, if the numbers have room for any.
fn open_heirs(view: &mut View, old: Epoch) -> Option<Epoch> {
    // Neither the time nor another epoch may count towards the number, since histories differ in those.
    let mut alone = View { time: 0, ..view.clone() };
    let line = successors(Some(old), |&last| {
        alone.epochs = vec![last; 2];
        let number = alone.has_numbers_for(last.seed).then(|| alone.number_after_reseed(last.seed))?;
        // Clients tell the newer of two keysets by its expiry.
        Some(Epoch { number, expires_at: last.expires_at + 1, ..last })
    });
    let is_usable = |heir: &Epoch| view.epoch(heir.number).is_none_or(|it| *it == Epoch { frozen: it.frozen, ..*heir });
    let mut heirs = Vec::from_iter(line.skip(1).filter(is_usable).take(HEIRS));
    let first = *heirs.first()?;
    if let Some(open) = view.epoch(first.number) {
        return Some(Epoch { frozen: old.frozen || open.frozen, ..first });
    }
    heirs.retain(|heir| view.epoch(heir.number).is_none());
    let next = view.epochs.len() - 1;
    view.epochs.splice(next..next, heirs);
    Some(first)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::fixture::{self, START};

    #[test]
    fn whatever_the_clock_no_coin_expires_and_every_keyset_of_the_lost_history_opens() {
        let (parent, mut lost) = (fixture::view(1), fixture::view(1));
        lost.apply(1, &Command::Time(START + 100));
        for (clock, starts_at) in [(0, START), (START + 5, START), (START + 35, START + 30), (u64::MAX, START)] {
            let mut view = parent.amended(Some(&renewed(&parent, None, clock)));
            assert_eq!(view.active_epoch().starts_at, starts_at);
            assert!(lost.epoch(view.active_epoch().number).is_none());
            let (active, earlier) = (view.active_epoch(), &view.epochs[..view.epochs.len() - 2]);
            let due = |it: &Epoch| if it.expires_at < active.expires_at { EpochState::Retired } else { active.state };
            assert!(earlier.iter().all(|epoch| epoch.state == due(epoch)));
            view.apply(1, &Command::Time(START + 100));
            assert!(lost.epochs.iter().all(|epoch| view.epoch(epoch.number) == Some(epoch)));
        }
    }

    /// Recovers a bank at each of these times, and then a backup from before them all at `end`.
    fn restore_past(losses: &[Timestamp], end: Timestamp) {
        let recovered = |view: &View, time| view.amended(Some(&renewed(view, None, START + time)));
        let mut lost = fixture::view(1);
        for &time in losses {
            lost.apply(1, &Command::Time(START + time));
            let old = lost.active_epoch().number;
            lost = recovered(&lost, time);
            assert_eq!(lost.epoch(old).unwrap().state, EpochState::Retired);
            assert_eq!(lost.active_epoch().state, EpochState::Issuing);
        }
        let restored = recovered(&fixture::view(1), end);
        for epoch in &lost.epochs {
            let kept = restored.epoch(epoch.number).map(|it| Epoch { state: epoch.state, ..*it });
            assert_eq!(kept, Some(*epoch), "a keyset is stranded");
        }
    }

    /// darn-1
    #[test]
    fn a_restore_has_the_keysets_of_recoveries_that_nobody_remembers() {
        restore_past(&[1, 2], 3);
        restore_past(&[1], 15);
        restore_past(&[1, 2, 3, 4, 11, 25, 26], 35);
    }

    #[test]
    #[ignore = "known bug: darn-2"]
    #[should_panic(expected = "a keyset is stranded")]
    fn a_restore_has_the_keysets_of_five_forgotten_recoveries_in_one_epoch() {
        restore_past(&[1, 2, 3, 4, 5], 6);
    }
}
