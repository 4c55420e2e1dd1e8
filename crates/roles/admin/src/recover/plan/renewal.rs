//! A loss ends the active keyset.
//!
//! Wallets derive a keyset's outputs from a counter, and their restores stop at a long run of unsigned ones. Lost outputs
//! make such a run, which would hide every later coin of that keyset. In a new keyset the counters start again.

use tallow_protocol::{Amendment, Command, Epoch, EpochState, Timestamp, View};

/// A clock that is more epochs than this past the log's is taken to be wrong.
const EPOCHS_BEHIND_MAX: u64 = 4;

/// Amends `parent` further, so that a new keyset takes the place of the one that is active by the operator's clock.
pub(in crate::recover) fn renewed(parent: &View, amendment: Option<&Amendment>, clock: Timestamp) -> Amendment {
    let view = parent.amended(amendment);
    let epochs = renewed_epochs(view.clone(), clock);
    Amendment { epochs, ..amendment.cloned().unwrap_or_else(|| view.into()) }
}

/// The next epoch stays, so the bank goes on to open the same keysets as the lost history did, and strands no coins.
fn renewed_epochs(mut view: View, clock: Timestamp) -> Vec<Epoch> {
    if clock < view.active_epoch().ends_at + EPOCHS_BEHIND_MAX * view.terms.schedule.active {
        let (mut later, frozen) = (view.clone(), view.epochs.iter().rev().take(2).all(|epoch| epoch.frozen));
        later.apply(0, &Command::Time(clock));
        // One clock must not make coins expire.
        let opened = later.epochs.split_off(view.epochs.len());
        view.epochs.extend(opened.into_iter().map(|epoch| Epoch { state: EpochState::Issuing, frozen, ..epoch }));
    }
    // Without the time in its number, every restore within one epoch opens the same keyset.
    view.time = 0;
    let old = *view.active_epoch();
    if view.has_numbers_for(old.seed) {
        // Clients tell the newer of two keysets by its expiry.
        let new = Epoch { number: view.number_after_reseed(old.seed), expires_at: old.expires_at + 1, ..old };
        let next = view.epochs.len() - 1;
        view.epochs[..next].iter_mut().for_each(|epoch| epoch.state = epoch.state.max(EpochState::Retired));
        view.epochs.insert(next, new);
    }
    view.epochs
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
            assert!(view.epochs.iter().rev().skip(2).all(|epoch| epoch.state == EpochState::Retired));
            view.apply(1, &Command::Time(START + 100));
            assert!(lost.epochs.iter().all(|epoch| view.epoch(epoch.number) == Some(epoch)));
        }
    }
}
