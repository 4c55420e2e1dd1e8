//! Stored types of format versions 2 to 4, which releases 0.2.0 to 0.4.0 wrote.
//!
//! Each of those releases added fields behind a bit that the one before never set, so one reader serves all three.

use super::payouts::{self, Payouts};
use super::v5::read;
use super::view::Epoch;
pub use super::view::V4 as View;
use crate::{Amendment, EpochNumber, FeedGap, Generation, History, HoldId, Mark, Member, NodeId, Placement};
use crate::{Position, SlotSet, Term, Timekeeping, Totals};
use borsh::BorshDeserialize;
use std::collections::BTreeMap;
use std::io;
use tallow_cashu::treasury::Gap;
use tallow_cashu::{Hex, Point};

fn read_if<T: BorshDeserialize>(follows: bool, reader: &mut impl io::Read) -> io::Result<Option<T>> {
    follows.then(|| read(reader)).transpose()
}

/// Release 0.4.0 named a hold by its recovery's generation. The id has the same bytes, so its resumption still names it.
fn hold_of(generation: Generation) -> HoldId {
    Hex(borsh::to_vec(&generation).ok().and_then(|bytes| bytes.try_into().ok()).expect("a generation has 8 bytes"))
}

/// Whether release 0.4.0 made the hold that is on mints.
pub fn made_hold(ledger: &crate::Ledger) -> bool {
    ledger.losses.iter().any(|loss| ledger.mint_hold == Some(hold_of(loss.generation)))
}

/// A [`Ledger`](crate::Ledger).
#[derive(Debug)]
pub struct Ledger(pub crate::Ledger);

impl BorshDeserialize for Ledger {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        const REFUSALS_FOLLOW: u128 = 1 << 127;
        const HOLD_FOLLOWS: u128 = 1 << 126;
        let (view, totals, fees): (View, _, u128) = read(reader)?;
        let (payouts, deposit_gaps, timekeeping, losses): (Payouts, Vec<Gap>, Timekeeping, Vec<Loss>) = read(reader)?;
        let mut ledger = crate::Ledger {
            totals,
            fees: fees & !(REFUSALS_FOLLOW | HOLD_FOLLOWS),
            payouts: payouts.into(),
            deposit_gaps,
            timekeeping,
            unpooled: Default::default(),
            refused_overdrafts: read_if(fees & REFUSALS_FOLLOW != 0, reader)?.unwrap_or_default(),
            mint_hold: read_if(fees & HOLD_FOLLOWS != 0, reader)?.map(hold_of),
            ..crate::Ledger::new(view.into())
        };
        losses.into_iter().for_each(|loss| ledger.add_loss(loss.0));
        Ok(Self(ledger))
    }
}

/// A [`Summary`](crate::Summary).
#[derive(Debug, BorshDeserialize)]
pub struct Summary {
    history: History,
    ledger: Ledger,
}

impl From<Summary> for crate::Summary {
    fn from(Summary { history, ledger }: Summary) -> Self {
        Self { history, ledger: ledger.0 }
    }
}

/// A [`Source`](crate::Source).
#[derive(Debug, BorshDeserialize)]
pub struct Source {
    store: NodeId,
    head: Mark,
    slots: SlotSet,
    orphans: SlotSet,
}

impl From<Source> for crate::Source {
    fn from(Source { store, head, slots, orphans }: Source) -> Self {
        Self { store, head, slots, orphans }
    }
}

struct Loss(crate::Loss);

impl BorshDeserialize for Loss {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (generation, accepted, bound, intact): (Generation, u128, Option<u128>, Position) = read(reader)?;
        let (unrecorded, uncounted_through): (BTreeMap<EpochNumber, Totals>, Option<EpochNumber>) = read(reader)?;
        let feed_gap = read_feed_gap(reader)?;
        Ok(Self(crate::Loss {
            generation,
            accepted,
            bound,
            intact,
            seconded: None,
            folders: Vec::new(),
            unrecorded,
            uncounted_through,
            feed_gap,
        }))
    }
}

fn read_feed_gap(reader: &mut impl io::Read) -> io::Result<FeedGap> {
    // The first is a bit of `last`, and the others are bits of `after`.
    const AFTER_FOLLOWS: u64 = 1 << 63;
    const OVERLAPS: u64 = 1 << 63;
    const MOVED_FOLLOWS: u64 = 1 << 62;
    let last: u64 = read(reader)?;
    if last & AFTER_FOLLOWS == 0 {
        return Ok(FeedGap { last, ..FeedGap::default() });
    }
    let (after, last_deposit, doubtful): (u64, _, _) = read(reader)?;
    Ok(FeedGap {
        after: Some(after & !(OVERLAPS | MOVED_FOLLOWS)),
        overlaps: after & OVERLAPS != 0,
        last: last & !AFTER_FOLLOWS,
        last_deposit,
        moved_deposits: read_if(after & MOVED_FOLLOWS != 0, reader)?.unwrap_or(0),
        doubtful: payouts::doubtful(doubtful),
    })
}

type AmendmentFields = (Vec<Point>, Vec<Epoch>, Vec<Member>, Placement);

/// Reads a [`Recovery`](crate::Recovery).
pub(super) fn recovery(reader: &mut impl io::Read) -> io::Result<crate::Recovery> {
    const LOSS_FOLLOWS: u8 = 1;
    const AMENDMENT_FOLLOWS: u8 = 2;
    const HOLDS_MINTS: u8 = 4;
    let (term, voters, sources, follows): (Term, _, Option<Vec<Source>>, u8) = read(reader)?;
    if follows > LOSS_FOLLOWS | AMENDMENT_FOLLOWS | HOLDS_MINTS {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a recovery has a part of an unknown kind"));
    }
    let loss: Option<Loss> = read_if(follows & LOSS_FOLLOWS != 0, reader)?;
    let amendment: Option<AmendmentFields> = read_if(follows & AMENDMENT_FOLLOWS != 0, reader)?;
    Ok(crate::Recovery {
        sources: sources.map(|sources| sources.into_iter().map(Into::into).collect()),
        loss: loss.map(|loss| loss.0),
        amendment: amendment.map(|(treasury_keys, epochs, members, placement)| Amendment {
            treasury_keys,
            epochs: epochs.into_iter().map(|epoch| epoch.with_fee(0)).collect(),
            members,
            placement,
            terms: None,
            later_receipt_keys: Vec::new(),
            paused: Default::default(),
            controls: Default::default(),
            at_risk: None,
        }),
        mint_hold: (follows & HOLDS_MINTS != 0).then(|| hold_of(term.generation)),
        ..crate::Recovery::new(term, voters)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::peer::{LogEntry, Payload};
    use crate::{Command, fixture};
    use borsh::to_vec;

    const GENERATION: Generation = Generation { number: 3, nonce: 77 };

    /// A loss, up to its gap.
    fn loss_head() -> Vec<u8> {
        to_vec(&(GENERATION, 5u128, None::<u128>, 9u64, 0u32, Some(2u32))).unwrap()
    }

    #[test]
    fn every_bit_that_a_release_hid_in_a_ledger_is_read() {
        let ledger = |fees: u128, gap: &[u8], tail: &[u8]| {
            let payouts = (1u64, 1u64, 0u32, 8u128);
            let head = to_vec(&(View::from(fixture::view(1)), 0u32, fees, payouts, 0u32, Timekeeping::default(), 1u32))
                .unwrap();
            borsh::from_slice::<Ledger>(&[&head, &loss_head(), gap, tail].concat()).unwrap().0
        };
        let oldest = ledger(7, &4u64.to_le_bytes(), &[]);
        assert_eq!((oldest.fees, oldest.mint_hold, oldest.payouts.total_value()), (7, None, 8));
        assert_eq!(oldest.losses[0].feed_gap, FeedGap { last: 4, ..FeedGap::default() });

        let gap = to_vec(&(1u64 << 63 | 4, 3u64 << 62 | 1, 6u64, 0u32, 2u64)).unwrap();
        let mut latest = ledger(3 << 126 | 7, &gap, &to_vec(&(vec![1u32], GENERATION)).unwrap());
        let FeedGap { after, overlaps, last, last_deposit, moved_deposits, .. } = latest.losses[0].feed_gap;
        assert_eq!((after, overlaps, last, last_deposit, moved_deposits), (Some(1), true, 4, 6, 2));
        assert_eq!((latest.fees, &latest.refused_overdrafts, latest.mint_hold.is_some()), (7, &[1].into(), true));
        let resumption: Command = borsh::from_slice(&to_vec(&(13u8, GENERATION)).unwrap()).unwrap();
        latest.apply_command(10, &resumption);
        assert_eq!(latest.mint_hold, None);
    }

    #[test]
    fn a_recovery_keeps_its_bytes_and_so_its_hash() {
        let term = Term { generation: GENERATION, number: 4, nonce: 5 };
        let head = to_vec(&(4u8, term, vec![NodeId(1)], 0u8, 5u8)).unwrap();
        let bytes = [head, loss_head(), 4u64.to_le_bytes().into()].concat();
        let payload: Payload = borsh::from_slice(&bytes).unwrap();
        let Payload::Recovery(recovery) = &payload else { panic!("it is a recovery") };
        assert_eq!((recovery.mint_hold, recovery.loss.as_ref().unwrap().accepted), (Some(hold_of(GENERATION)), 5));
        assert_eq!(to_vec(&payload).unwrap(), bytes);
        let hash = blake3::hash(&[&bytes[..], &[1], &4u64.to_le_bytes(), &[9; 16]].concat());
        assert_eq!(LogEntry::after([9; 16], 4, payload).hash, hash.as_bytes()[..16]);
    }
}
