//! Taking the [lots](Lot) that a recovery has ordered, before it makes this store a source.
//!
//! The recovery replaces every log, and the other stores refill from this one. So a record that is not here by then is lost.
//! Lots are taken one at a time, since each must see all that the last one brought: the first record of a key stands.

use super::download::{Download, End};
use super::encode;
use crate::feed::tap::Tap;
use crate::job::Work;
use crate::replica::Replica;
use crate::{Config, Context};
use bytes::Bytes;
use std::time::Duration;
use tallow_archive::{Archive, Page};
use tallow_protocol::message::copy::{Fetch, FetchReply};
use tallow_protocol::message::feed::{BACKFILLING_STREAM, Item, Span, Unfollow};
use tallow_protocol::message::recover::{Delivery, FetchLot, Parcel};
use tallow_protocol::{Generation, Lot, NodeId, Peer, Positions, Record, Route, SlotSet};
use tallow_runs::{Error, Import};

/// How long it goes on for a command that has fallen silent.
const WANTED_FOR: Duration = Duration::from_secs(60);
/// How soon an input copy that was not ready is asked again.
const RETRY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Backfiller {
    /// The recovery that it works for, and the lots that it has taken for that one.
    pub(crate) taken: (Generation, Vec<Lot>),
    /// The command that gave the last order, and when.
    command: Option<(Peer, Duration)>,
    wanted: Vec<Lot>,
    haul: Option<Haul>,
    /// A lot that is taken in part, and where the rest comes from once that is saved.
    unfinished: Option<(Lot, Supply)>,
    /// How much it has received.
    pub(crate) bytes: u64,
}

/// A lot on its way in, or a part of one.
struct Haul {
    lot: Lot,
    /// Names the part that is wanted next, or the job that writes.
    id: u64,
    /// It is away while a job writes.
    import: Option<Box<Import>>,
    supply: Supply,
    /// Where the next part comes from, if this is not the last.
    rest: Option<Supply>,
    ask_at: Duration,
}

/// Where the rest of a lot comes from.
enum Supply {
    Store,
    Log {
        tap: Box<Tap>,
        records: Vec<Record>,
        bytes: usize,
    },
    Parcels {
        cursor: Bytes,
    },
    Archive(Box<Download>),
    /// All has come, and the last file is to be closed.
    Ended,
    Closed,
}

impl Backfiller {
    /// Takes these lots from now on, and no others.
    pub(crate) fn want(&mut self, generation: Generation, lots: Vec<Lot>, command: Peer, cx: &mut Context) {
        if generation != self.taken.0 {
            self.stop(cx);
            self.taken = (generation, Vec::new());
        }
        // An input copy finds its damage as it is read, and the lot must not start again each time.
        for begun in
            self.haul.iter_mut().map(|haul| &mut haul.lot).chain(self.unfinished.iter_mut().map(|it| &mut it.0))
        {
            if let Some(lot) = lots.iter().find(|lot| begun.includes(lot)) {
                begun.clone_from(lot);
            }
        }
        if self.haul.as_ref().is_some_and(|haul| !lots.contains(&haul.lot)) {
            self.stop(cx);
        }
        (self.wanted, self.command) = (lots, Some((command, cx.now)));
    }

    /// Takes nothing more.
    pub(crate) fn stop(&mut self, cx: &mut Context) {
        self.wanted.clear();
        self.unfinished = None;
        if let Some(import) = self.haul.take().and_then(|haul| haul.import) {
            cx.spawn(Work::Abandon(import).into());
        }
    }

    /// Has every lot taken again whose slots are damaged. Taking it replaced all earlier damage, so this may have cost
    /// records that it brought, or that it left out because they were here.
    pub(crate) fn forget_spoilt(&mut self, damaged: &SlotSet, cx: &mut Context) {
        let is_spoilt = |lot: &Lot| !damaged.intersection(&lot.slots.into()).is_empty();
        if self.taken.1.iter().chain(self.unfinished.iter().map(|(lot, _)| lot)).any(is_spoilt) {
            self.taken.1.retain(|lot| !is_spoilt(lot));
            self.stop(cx);
        }
    }

    pub(crate) fn is_importing(&self) -> bool {
        self.haul.is_some()
    }

    /// Whether this is the id of the chunk that it waits for.
    pub(crate) fn awaits(&self, id: u64) -> bool {
        self.haul.as_ref().is_some_and(|haul| haul.id == id)
    }

    pub(crate) fn handle_chunk(&mut self, FetchReply { id, chunk }: FetchReply, cx: &mut Context) {
        let chunk = chunk.filter(|(head, _)| self.haul.as_ref().is_some_and(|haul| haul.lot.head == *head));
        let parcel = chunk.map(|(_, chunk)| Parcel { chunks: vec![chunk], ..Parcel::default() });
        self.handle_delivery(Delivery { id, parcel }, None, cx);
    }

    /// If a lot's first parcel shows that it is in the store's own `archive`, the store reads the rest from there.
    pub(crate) fn handle_delivery(
        &mut self,
        Delivery { id, parcel }: Delivery,
        archive: Option<&Archive>,
        cx: &mut Context,
    ) {
        let Some(haul) = self.haul.as_mut().filter(|haul| haul.id == id && haul.import.is_some()) else { return };
        let Some(Parcel { chunks, records, next }) = parcel else { return haul.ask_at = cx.now + RETRY };
        // A long stretch of an archive may hold no record, and must not look like a standstill.
        self.bytes += next.as_ref().map_or(0, Bytes::len) as u64;
        if let Supply::Parcels { cursor } = &haul.supply {
            let own = archive.zip(next.clone()).filter(|(archive, next)| cursor.is_empty() && archive.has_cursor(next));
            haul.rest = own.map(|(archive, next)| Supply::Archive(Box::new(Download::new(archive.clone(), next, cx))));
            haul.supply =
                next.filter(|_| haul.rest.is_none()).map_or(Supply::Ended, |cursor| Supply::Parcels { cursor });
        }
        self.bytes += (chunks.iter().map(Bytes::len).sum::<usize>() + records.bytes()) as u64;
        haul.write(chunks, records.iter().collect(), cx);
    }

    pub(crate) fn is_downloading(&self) -> bool {
        self.haul.as_ref().is_some_and(|haul| matches!(haul.supply, Supply::Archive(_)))
    }

    pub(crate) fn finish_download(&mut self, id: u64, read: Result<Option<(Page, Bytes)>, tallow_archive::Error>) {
        if let Some(Haul { supply: Supply::Archive(download), .. }) = &mut self.haul
            && download.id == id
        {
            self.bytes += download.finish_read(read) as u64;
        }
    }

    pub(crate) fn handle_span(&mut self, from: NodeId, span: Span, cx: &mut Context) {
        match self.haul.as_mut().map(|haul| &mut haul.supply) {
            Some(Supply::Log { tap, .. }) if tap.has_asked_for(from, &span) => tap.handle(span, cx),
            _ => cx.send(from, Unfollow { attempt: span.attempt }),
        }
    }

    /// Takes back an import from its job. Only a failure of this store's own disk is an error.
    pub(crate) fn finish(
        &mut self,
        id: u64,
        import: Box<Import>,
        result: Result<Vec<Record>, Error>,
        cx: &mut Context,
    ) -> Result<(), Error> {
        let Some(haul) = self.haul.as_mut().filter(|haul| haul.id == id) else {
            cx.spawn(Work::Abandon(import).into());
            return Ok(());
        };
        if matches!(haul.supply, Supply::Store) && import.cursor().is_none() {
            haul.supply = Supply::Ended;
        }
        (haul.id, haul.import, haul.ask_at) = (cx.random.u64(..), Some(import), cx.now);
        let result = result.map(|records| {
            if let Supply::Archive(download) = &mut haul.supply {
                download.insert_soon(records);
            }
        });
        let Err(error @ Error::BadChunk(_)) = result else { return result };
        tracing::error!(input_copy = %haul.lot.input_copy, %error, "starting a lot again");
        self.stop(cx);
        Ok(())
    }

    /// Goes on with the lots. Returns a question for this store's own server, if the lot is its own.
    pub(crate) fn flush(&mut self, config: &Config, replica: &mut Replica, cx: &mut Context) -> Option<Fetch> {
        let (command, ordered_at) = self.command?;
        if cx.now >= ordered_at + WANTED_FOR {
            self.stop(cx);
        }
        if let Some(haul) = self.haul.take_if(|haul| matches!(haul.supply, Supply::Closed) && haul.import.is_some()) {
            replica.pool(*haul.import.expect("it was just seen"));
            match haul.rest {
                Some(rest) => self.unfinished = Some((haul.lot, rest)),
                None => self.taken.1.push(haul.lot),
            }
        }
        self.forget_spoilt(replica.damaged(), cx);
        if self.haul.is_none() && replica.is_saved() && !replica.doubts_damage() {
            let lot = self.wanted.iter().find(|lot| !self.taken.1.contains(lot));
            let rest = self.unfinished.take().filter(|(begun, _)| Some(begun) == lot).map(|(_, rest)| rest);
            self.haul = lot.map(|lot| Haul::new(lot.clone(), rest, replica, cx));
        }
        let haul = self.haul.as_mut()?;
        let (id, Lot { input_copy, slots, head, .. }) = (haul.id, haul.lot.clone());
        let is_due = haul.import.is_some() && cx.now >= haul.ask_at;
        match &mut haul.supply {
            Supply::Store if is_due => {
                haul.ask_at = cx.now + config.fetch_timeout;
                let (generation, position_min) = (head.generation(), head.position);
                let cursor = encode(&haul.import.as_ref()?.cursor()?);
                let fetch = Fetch {
                    id,
                    slots,
                    written: Positions::ALL,
                    generation,
                    position_min,
                    cursor,
                    bytes_max: config.chunk_bytes as u32,
                    remains: Some(haul.lot.complete.clone()),
                };
                if input_copy == config.id {
                    return Some(fetch);
                }
                cx.send(input_copy, fetch);
            }
            Supply::Parcels { cursor } if is_due => {
                haul.ask_at = cx.now + config.fetch_timeout;
                let to = if haul.lot.route == Route::FormerLog { Peer::dialled(input_copy) } else { command };
                cx.reply(to, FetchLot { id, lot: haul.lot.clone().into(), cursor: cursor.clone() });
            }
            Supply::Log { tap, records, bytes } => {
                let bytes_max = config.engine.memtable_bytes / 4;
                while let Some(item) = (*bytes < bytes_max).then(|| tap.next()).flatten() {
                    (*bytes, self.bytes) = (*bytes + item.weight(), self.bytes + item.weight() as u64);
                    if let Item::Claims(new, _) = item {
                        records.extend(new.iter());
                    }
                }
                if !tap.is_done() {
                    tap.follow(replica.view().charter.bank, cx);
                }
                if haul.import.is_some() && (*bytes >= bytes_max || tap.is_done()) {
                    let records = std::mem::take(records);
                    *bytes = 0;
                    if tap.is_done() {
                        haul.supply = Supply::Ended;
                    }
                    haul.write(Vec::new(), records, cx);
                }
            }
            Supply::Archive(download) => {
                download.flush(config, replica, cx);
                match is_due.then(|| download.next()).flatten() {
                    Some(Ok(Page { chunks, records, .. })) if chunks.is_empty() => {
                        cx.spawn(Work::Sift { id, import: haul.import.take()?, records }.into());
                    }
                    Some(Ok(Page { chunks, records, .. })) => haul.write(chunks, records.iter().collect(), cx),
                    Some(Err(end)) => {
                        haul.rest = match end {
                            End::Complete => None,
                            End::OtherOrigin => Some(Supply::Archive(Box::new(download.sequel(cx)))),
                            End::Failed(cursor) => Some(Supply::Parcels { cursor }),
                        };
                        haul.supply = Supply::Ended;
                    }
                    None => {}
                }
            }
            Supply::Ended if is_due => {
                haul.supply = Supply::Closed;
                haul.write(Vec::new(), Vec::new(), cx);
            }
            _ => {}
        }
        None
    }
}

impl Haul {
    fn new(lot: Lot, rest: Option<Supply>, replica: &mut Replica, cx: &mut Context) -> Self {
        let supply = rest.unwrap_or_else(|| match lot.route {
            Route::Store => Supply::Store,
            Route::Command | Route::FormerLog => Supply::Parcels { cursor: Bytes::new() },
            Route::Log => {
                let stretch = (lot.after.unwrap_or_default(), lot.head);
                let tap = Box::new(Tap::new(lot.input_copy, BACKFILLING_STREAM, lot.slots.into(), stretch, cx));
                Supply::Log { tap, records: Vec::new(), bytes: 0 }
            }
        });
        let import = Some(Box::new(replica.begin_pooling(&lot)));
        Self { id: cx.random.u64(..), import, lot, supply, rest: None, ask_at: cx.now }
    }

    /// Hands the import to a job.
    fn write(&mut self, chunks: Vec<Bytes>, records: Vec<Record>, cx: &mut Context) {
        let (id, is_last) = (self.id, matches!(self.supply, Supply::Closed));
        let import = self.import.take().expect("one job writes at a time");
        cx.spawn(Work::Pool { id, import, chunks, records, is_last }.into());
    }
}
