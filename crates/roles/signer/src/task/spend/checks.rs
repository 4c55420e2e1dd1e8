//! The signatures and locks of a spend, which are checked once it is known to be no retry.

use crate::compact::Few;
use crate::task::spend::deal::Deal;
use crate::task::spend::draft::Draft;
use crate::task::spend::redemption;
use crate::task::spend::verdict::Permit;
use crate::task::{Known, Stop};
use crate::work::{Check, Checked};
use tallow_cashu::{Backing, Hex, bound_note_digest, lock, note_digest};
use tallow_protocol::message::operation::{Doubt, Outcome};

/// Refuses forged coins, and lists the signatures of notes, quotes and the treasury.
pub(in crate::task) fn signatures(draft: &Draft, deal: Deal, known: &Known) -> Result<Few<Check>, Stop> {
    if !draft.are_coins_genuine(deal) {
        return Err(Stop::Unsure(Outcome::Refused(deal.forged())));
    }
    // A retry may have any witness, so this waits for the read.
    if deal.has_long_witness() {
        return Err(stays_locked(lock::Error::UnreadableWitness));
    }
    let notes = deal.inputs().iter().zip(&draft.points).filter_map(|(input, y)| {
        let Backing::Note(signature) = input.backing else { return None };
        let bearer = note_digest(&input.id, input.amount, &Hex(y.point.to_bytes()));
        let digests = vec![bearer, bound_note_digest(&draft.claim.spend, deal.sale())];
        Some(Check::Signature { keys: known.view.treasury_keys.clone(), digests, signature: Some(signature) })
    });
    Ok(notes.chain(deal.authority()).chain(redemption::authority(deal, &draft.claim, known.view)).collect())
}

/// Lists the locks, unless they were found open when the coins were verified. Some cost far more to check than coins do, so this
/// follows [`signatures`].
pub(in crate::task) fn locks(
    draft: &Draft,
    permit: &mut Permit,
    deal: Deal,
    known: &Known,
) -> Result<Few<Check>, Stop> {
    if draft.locks.is_empty() || draft.points[0].are_locks_open {
        return Ok(Few::new());
    }
    let attempts = deal.lock_attempts(&draft.locks).map_err(stays_locked)?;
    let log_time = known.view.time;
    if attempts.iter().any(|attempt| attempt.is_past_locktime(log_time)) {
        permit.rest_on_time(log_time, known);
    }
    let names_opener = draft.change_record.is_some();
    Ok(attempts.into_iter().map(|attempt| Check::Lock { attempt: Box::new(attempt), log_time, names_opener }).collect())
}

pub(in crate::task) fn all_hold(results: &[Checked], deal: Deal) -> Result<(), Stop> {
    let mut opens_at = None;
    for result in results {
        match *result {
            Checked::Holds | Checked::OpenedBy(_) => {}
            Checked::NotYet(time) => opens_at = opens_at.max(Some(time)),
            // Bad credentials say nothing of the coins, so they get no refusal.
            Checked::Forged if deal.is_redemption() => return Err(crate::task::treasury::unauthorized()),
            Checked::Forged => return Err(Stop::Unsure(Outcome::Refused(deal.forged()))),
            Checked::Locked(error) => return Err(stays_locked(error)),
        }
    }
    // Waiting helps only if no other lock is shut for good.
    opens_at.map_or(Ok(()), |time| Err(Stop::Unsure(Outcome::Unknown(Doubt::NotYet(time)))))
}

fn stays_locked(error: lock::Error) -> Stop {
    Stop::Unsure(Outcome::Refused(error.into()))
}
