//! Reading what a restore has [left for later](tallow_protocol::Restoring), while the store serves payments.
//!
//! Of a range's replicas that hold it, the first two that answer read it from the archive. The rows need no comparison with the
//! store's own: the archive's chain is one history, and the bank writes nothing to those keysets meanwhile.

use super::Peers;
use crate::job::Work;
use crate::replica::Replica;
use crate::{Config, Context};
use bytes::Bytes;
use std::time::Duration;
use tallow_archive::Archive;
use tallow_protocol::{Metrics, Restoring, SlotSet, Slots};
use tallow_runs::{Error, Import};

/// After so many chunks' worth it saves what it has read, and a restart goes on from there.
const SAVE_CHUNKS: usize = 1024;
const RETRY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Refill {
    /// The slots that it is reading, and the name of that reading.
    current: Option<(Slots, u64)>,
    /// The reading, unless a job has it.
    idle: Option<Box<Reading>>,
    retry_at: Duration,
    error: Option<String>,
    bytes: u64,
}

/// A stretch of the archive on its way into one import.
pub(crate) struct Reading {
    id: u64,
    /// Where the next page starts, unless all is read.
    cursor: Option<Bytes>,
    import: Import,
    page_bytes: usize,
    /// How much more it reads before the import is finished.
    bytes_left: usize,
}

/// The size of the page that a job has written. The outer error is the disk's.
pub(crate) type Refilled = Result<Result<usize, tallow_archive::Error>, Error>;

impl Reading {
    /// Reads and writes one page. This blocks.
    pub(crate) fn step(&mut self, archive: &Archive) -> Refilled {
        let cursor = self.cursor.as_deref().expect("a reading that has ended is not stepped");
        let (page, next) = match archive.read_page(cursor, self.page_bytes, false) {
            Ok(read) => read.unzip(),
            Err(error) => return Ok(Err(error)),
        };
        let page = page.unwrap_or_default();
        (self.cursor, self.bytes_left) = (next, self.bytes_left.saturating_sub(page.bytes()));
        let (records, is_finished) = (Vec::from_iter(page.records.iter()), self.is_finished());
        crate::job::pool(&mut self.import, &page.chunks, &records, is_finished)?;
        Ok(Ok(page.bytes()))
    }

    fn is_finished(&self) -> bool {
        self.cursor.is_none() || self.bytes_left == 0
    }
}

impl Refill {
    /// Takes back a reading from its job.
    pub(crate) fn finish(
        &mut self,
        reading: Box<Reading>,
        result: Refilled,
        replica: &mut Replica,
        cx: &mut Context,
    ) -> Result<(), Error> {
        let slots = self.current.filter(|(slots, id)| *id == reading.id && replica.unrestored().covers(*slots));
        let Some((slots, _)) = slots else {
            self.current.take_if(|(_, id)| *id == reading.id);
            cx.spawn(Work::Abandon(reading.import.into()).into());
            return Ok(());
        };
        match result? {
            Ok(bytes) => (self.bytes, self.error) = (self.bytes + bytes as u64, None),
            Err(error) => {
                self.error.is_none().then(|| tracing::error!(%error, "cannot read the rest of the restore"));
                (self.error, self.retry_at) = (Some(error.to_string()), cx.now + RETRY);
            }
        }
        if reading.is_finished() {
            self.current = None;
            replica.refill(slots, reading.import, reading.cursor);
        } else {
            self.idle = Some(reading);
        }
        Ok(())
    }

    /// Gives up the reading, since the store's records may no longer be those beside which it began.
    pub(crate) fn stop(&mut self, cx: &mut Context) {
        self.current = None;
        self.idle.take().into_iter().for_each(|reading| cx.spawn(Work::Abandon(reading.import.into()).into()));
    }

    pub(crate) fn flush(
        &mut self,
        archive: Option<&Archive>,
        (config, peers): (&Config, &Peers),
        replica: &mut Replica,
        cx: &mut Context,
    ) {
        let (Some(restoring), Some(archive)) = (&replica.ledger().restoring, archive) else {
            self.error = None;
            return self.stop(cx);
        };
        let unrestored = replica.unrestored();
        let own = replica.view().placement.ranges.iter().filter(|range| {
            let earlier = range.replicas.iter().position(|store| *store == config.id).map(|at| &range.replicas[..at]);
            let holders = |stores: &[_]| {
                peers.at(0).filter(|(peer, held)| stores.contains(peer) && held.covers(range.slots)).count()
            };
            unrestored.covers(range.slots) && earlier.is_some_and(|stores| holders(stores) < Restoring::READERS)
        });
        let own = Vec::from_iter(own.map(|range| range.slots));
        if self.current.is_some_and(|(slots, _)| !own.contains(&slots)) {
            self.stop(cx);
        }
        let begun = replica.refill_cursor().filter(|(slots, cursor)| own.contains(slots) && archive.has_cursor(cursor));
        let next = || Some((*own.first()?, archive.rest_of_restore(*own.first()?, restoring)));
        if let Some((slots, cursor)) = self.current.is_none().then(|| begun.cloned().or_else(next)).flatten() {
            let (id, import) = (cx.random.u64(..), replica.engine.begin_refill(slots));
            let (page_bytes, bytes_left) = (2 * config.fetch_bytes_max, SAVE_CHUNKS * config.chunk_bytes);
            self.idle = Some(Box::new(Reading { id, cursor: Some(cursor), import, page_bytes, bytes_left }));
            self.current = Some((slots, id));
        }
        if let Some(reading) = self.idle.take_if(|_| cx.now >= self.retry_at && !replica.engine.is_backlogged()) {
            cx.spawn(Work::Refill(archive.clone(), reading).into());
        }
    }

    pub(crate) fn alarm(&self, replica: &Replica) -> Option<String> {
        replica.ledger().restoring.as_ref()?;
        let (restored, slots) = (replica.restored(), self.current.map(|(slots, _)| SlotSet::from(slots)));
        Some(match (&self.error, slots) {
            (Some(error), Some(_)) => format!("it cannot read the rest of the restore: {error}"),
            (_, Some(slots)) => {
                format!("it is restoring the older keysets of the slots {slots}; they get a 503 meanwhile")
            }
            _ if !restored.is_empty() => "it waits for other stores to restore the older keysets".into(),
            _ => "the older keysets are not restored yet, and get a 503 meanwhile".into(),
        })
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        let help = "Bytes of older keysets read from the archive, after a restore that left them for later.";
        metrics.counter("store_refilled_bytes", help, self.bytes);
    }
}
