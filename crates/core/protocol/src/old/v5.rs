//! Readers of format version 5, which release 0.5.0 wrote.
//!
//! Each reads the fields that version 5 had, in the order of its lines, so never reorder those. A field that a type has gained
//! since comes last, with the value that old data implies. A field whose type has changed takes that type's reader, not [`read`].

use crate::{Amendment, Bequest, Controls, Doubtful, Epoch, FeedGap, Ledger, Loss};
use crate::{Payouts, Pooled, Recovery, Source, Summary, View};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io::{self, Read};

/// Reads a value whose encoding has not changed.
pub fn read<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

/// Reads a value that must take all of `bytes`.
pub fn whole<'a, T>(mut bytes: &'a [u8], value: impl FnOnce(&mut &'a [u8]) -> io::Result<T>) -> io::Result<T> {
    let value = value(&mut bytes)?;
    bytes.is_empty().then_some(value).ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "bytes are left over"))
}

/// Reads a list, with `item` for each item.
pub fn list<R: Read, T, L: FromIterator<T>>(reader: &mut R, item: impl Fn(&mut R) -> io::Result<T>) -> io::Result<L> {
    (0..read::<u32>(reader)?).map(|_| item(reader)).collect()
}

/// Reads an option, with `value` for what it holds.
pub fn option<R: Read, T>(reader: &mut R, value: impl FnOnce(&mut R) -> io::Result<T>) -> io::Result<Option<T>> {
    read::<bool>(reader)?.then(|| value(reader)).transpose()
}

/// Reads a [`Summary`].
pub fn summary(reader: &mut impl Read) -> io::Result<Summary> {
    Ok(Summary { history: read(reader)?, ledger: ledger(reader)? })
}

/// Reads a [`Ledger`].
pub fn ledger(reader: &mut impl Read) -> io::Result<Ledger> {
    Ok(Ledger {
        view: view(reader)?,
        totals: read(reader)?,
        fees: super::v6::fees(reader)?,
        payouts: payouts(reader)?,
        deposit_gaps: read(reader)?,
        timekeeping: read(reader)?,
        furthest_time: read(reader)?,
        losses: list(reader, loss)?,
        refused_overdrafts: read(reader)?,
        unpooled: Default::default(),
        mint_hold: read(reader)?,
        deposit_floor: read(reader)?,
        correction: read(reader)?,
        archive: read(reader)?,
        next_archive: None,
        archive_since: Default::default(),
        at_risk: read(reader)?,
        changes: read(reader)?,
        daybook: super::v6::daybook(reader)?,
        time_regained_in: Default::default(),
        drift: Default::default(),
        adopted_after: None,
        restoring: None,
    })
}

/// Reads a [`View`].
pub fn view(reader: &mut impl Read) -> io::Result<View> {
    Ok(View {
        generation: read(reader)?,
        version: read(reader)?,
        time: read(reader)?,
        charter: read(reader)?,
        terms: read(reader)?,
        paused: read(reader)?,
        later_receipt_keys: read(reader)?,
        treasury_keys: read(reader)?,
        epochs: list(reader, epoch)?,
        members: read(reader)?,
        placement: read(reader)?,
        registry: read(reader)?,
        controls: controls(reader)?,
    })
}

fn epoch(reader: &mut impl Read) -> io::Result<Epoch> {
    Ok(Epoch {
        number: read(reader)?,
        seed: read(reader)?,
        fee_ppk: read(reader)?,
        opens_at: read(reader)?,
        starts_at: read(reader)?,
        ends_at: read(reader)?,
        expires_at: read(reader)?,
        state: read(reader)?,
        frozen: read(reader)?,
        revoked: read(reader)?,
    })
}

fn controls(reader: &mut impl Read) -> io::Result<Controls> {
    Ok(Controls {
        feed_keys: read(reader)?,
        operators: read(reader)?,
        switch: read::<Option<crate::ListedSwitch>>(reader)?.map(Into::into),
        ..Controls::default()
    })
}

fn payouts(reader: &mut impl Read) -> io::Result<Payouts> {
    Ok(Payouts {
        acknowledged: read(reader)?,
        last: read(reader)?,
        total: read(reader)?,
        settled: read(reader)?,
        forgotten: read(reader)?,
        filed: read(reader)?,
        sum: read(reader)?,
        acknowledged_sum: read(reader)?,
        rejected: read(reader)?,
        rejected_early: read(reader)?,
        doubtful: doubtful(reader)?,
        unfiled: read(reader)?,
    })
}

fn doubtful(reader: &mut impl Read) -> io::Result<Doubtful> {
    Ok(Doubtful {
        own: read(reader)?,
        foreign: read(reader)?,
        unfiled: read(reader)?,
        count: read(reader)?,
        owed_at_most: 0,
        owed: 0,
    })
}

fn loss(reader: &mut impl Read) -> io::Result<Loss> {
    Ok(Loss {
        generation: read(reader)?,
        accepted: read(reader)?,
        bound: read(reader)?,
        intact: read(reader)?,
        seconded: None,
        folders: Vec::new(),
        unrecorded: read(reader)?,
        uncounted_through: read(reader)?,
        feed_gap: feed_gap(reader)?,
    })
}

fn feed_gap(reader: &mut impl Read) -> io::Result<FeedGap> {
    Ok(FeedGap {
        after: read(reader)?,
        overlaps: read(reader)?,
        last: read(reader)?,
        last_deposit: read(reader)?,
        moved_deposits: read(reader)?,
        doubtful: doubtful(reader)?,
    })
}

pub(super) fn recovery(reader: &mut impl Read) -> io::Result<Recovery> {
    Ok(Recovery {
        term: read(reader)?,
        voters: read(reader)?,
        sources: option(reader, sources)?,
        loss: option(reader, loss)?,
        amendment: option(reader, amendment)?,
        mint_hold: read(reader)?,
        attribution: None,
        adoption: Default::default(),
        furthest_time: 0,
        restoring: None,
    })
}

fn amendment(reader: &mut impl Read) -> io::Result<Amendment> {
    Ok(Amendment {
        treasury_keys: read(reader)?,
        epochs: list(reader, epoch)?,
        members: read(reader)?,
        placement: read(reader)?,
        terms: read(reader)?,
        paused: read(reader)?,
        later_receipt_keys: read(reader)?,
        controls: controls(reader)?,
        at_risk: None,
    })
}

fn source(reader: &mut impl Read) -> io::Result<Source> {
    Ok(Source { store: read(reader)?, head: read(reader)?, slots: read(reader)?, orphans: read(reader)? })
}

/// Reads a [`Pooled`].
pub fn pooled(reader: &mut impl Read) -> io::Result<Pooled> {
    Ok(Pooled { slots: read(reader)?, origins: read(reader)?, bequest: bequest(reader)?, has_tails: false })
}

fn bequest(reader: &mut impl Read) -> io::Result<Bequest> {
    Ok(Bequest { epochs: list(reader, epoch)?, payouts: list(reader, payouts)?, ..Bequest::default() })
}

/// Reads a list of [`Source`]s.
pub fn sources(reader: &mut impl Read) -> io::Result<Vec<Source>> {
    list(reader, source)
}

/// What [`view`] reads back as this first view of a bank. The fields that came later are still at their defaults in it.
pub fn genesis(view: &View) -> impl BorshSerialize {
    let epoch = |it: &Epoch| {
        (
            it.number,
            it.seed,
            it.fee_ppk,
            [it.opens_at, it.starts_at, it.ends_at, it.expires_at],
            it.state,
            it.frozen,
            it.revoked,
        )
    };
    let Controls { feed_keys, operators, switch, .. } = &view.controls;
    (
        (view.generation, view.version, view.time, &view.charter, &view.terms, &view.paused),
        (&view.later_receipt_keys, &view.treasury_keys, Vec::from_iter(view.epochs.iter().map(epoch))),
        (&view.members, &view.placement, &view.registry, (feed_keys, operators, switch)),
    )
}
