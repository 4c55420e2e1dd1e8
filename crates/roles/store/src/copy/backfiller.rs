//! Taking the [merge jobs](MergeJob) that a recovery has ordered, before it makes this store a source.
//!
//! The recovery replaces every log, and the other stores refill from this one. So a record that is not here by then is lost.
//! Merge jobs are taken one at a time, since each must see all that the last one brought: the first record of a key stands.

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
use tallow_protocol::message::recover::{Delivery, FetchMergeJob, Parcel};
use tallow_protocol::{Generation, MergeJob, NodeId, Peer, Positions, Record, Route, SlotSet};
use tallow_runs::{Error, Import};

/// How long it goes on for a command that has fallen silent.
const WANTED_FOR: Duration = Duration::from_secs(60);
/// How soon an input copy that was not ready is asked again.
const RETRY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Backfiller {
    /// The recovery that it works for, and the merge jobs that it has taken for that one.
    pub(crate) taken: (Generation, Vec<MergeJob>),
    /// The command that gave the last order, and when.
    command: Option<(Peer, Duration)>,
    wanted: Vec<MergeJob>,
    haul: Option<Haul>,
    /// A merge job that is taken in part, and where the rest comes from once that is saved.
    unfinished: Option<(MergeJob, Supply)>,
    /// How much it has received.
    pub(crate) bytes: u64,
}

/// A merge job on its way in, or a part of one.
struct Haul {
    merge_job: MergeJob,
    /// Names the part that is wanted next, or the job that writes.
    id: u64,
    /// It is away while a job writes.
    import: Option<Box<Import>>,
    supply: Supply,
    /// Where the next part comes from, if this is not the last.
    rest: Option<Supply>,
    ask_at: Duration,
}

/// Where the rest of a merge job comes from.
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
    /// Takes these merge jobs from now on, and no others.
    pub(crate) fn want(&mut self, generation: Generation, merge_jobs: Vec<MergeJob>, command: Peer, cx: &mut Context) {
        if generation != self.taken.0 {
            self.stop(cx);
            self.taken = (generation, Vec::new());
        }
        // An input copy finds its damage as it is read, and the merge job must not start again each time.
        for begun in
            self.haul.iter_mut().map(|haul| &mut haul.merge_job).chain(self.unfinished.iter_mut().map(|it| &mut it.0))
        {
            if let Some(merge_job) = merge_jobs.iter().find(|merge_job| begun.includes(merge_job)) {
                begun.clone_from(merge_job);
            }
        }
        if self.haul.as_ref().is_some_and(|haul| !merge_jobs.contains(&haul.merge_job)) {
            self.stop(cx);
        }
        (self.wanted, self.command) = (merge_jobs, Some((command, cx.now)));
    }

    /// Takes nothing more.
    pub(crate) fn stop(&mut self, cx: &mut Context) {
        self.wanted.clear();
        self.unfinished = None;
        if let Some(import) = self.haul.take().and_then(|haul| haul.import) {
            cx.spawn(Work::Abandon(import).into());
        }
    }

    /// Has every merge job taken again whose slots are damaged. Taking it replaced all earlier damage, so this may have cost
    /// records that it brought, or that it left out because they were here.
    pub(crate) fn forget_spoilt(&mut self, damaged: &SlotSet, cx: &mut Context) {
        let is_spoilt = |merge_job: &MergeJob| !damaged.intersection(&merge_job.slots.into()).is_empty();
        if self.taken.1.iter().chain(self.unfinished.iter().map(|(merge_job, _)| merge_job)).any(is_spoilt) {
            self.taken.1.retain(|merge_job| !is_spoilt(merge_job));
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
        let chunk = chunk.filter(|(head, _)| self.haul.as_ref().is_some_and(|haul| haul.merge_job.head == *head));
        let parcel = chunk.map(|(_, chunk)| Parcel { chunks: vec![chunk], ..Parcel::default() });
        self.handle_delivery(Delivery { id, parcel }, None, cx);
    }

    /// If a merge job's first parcel shows that it is in the store's own `archive`, the store reads the rest from there.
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
        tracing::error!(input_copy = %haul.merge_job.input_copy, %error, "starting a merge job again");
        self.stop(cx);
        Ok(())
    }

    /// Goes on with the merge jobs. Returns a question for this store's own server, if the merge job is its own.
    pub(crate) fn flush(&mut self, config: &Config, replica: &mut Replica, cx: &mut Context) -> Option<Fetch> {
        let (command, ordered_at) = self.command?;
        if cx.now >= ordered_at + WANTED_FOR {
            self.stop(cx);
        }
        if let Some(haul) = self.haul.take_if(|haul| matches!(haul.supply, Supply::Closed) && haul.import.is_some()) {
            replica.pool(*haul.import.expect("it was just seen"));
            match haul.rest {
                Some(rest) => self.unfinished = Some((haul.merge_job, rest)),
                None => self.taken.1.push(haul.merge_job),
            }
        }
        self.forget_spoilt(replica.damaged(), cx);
        if self.haul.is_none() && replica.is_saved() && !replica.doubts_damage() {
            let merge_job = self.wanted.iter().find(|merge_job| !self.taken.1.contains(merge_job));
            let rest = self.unfinished.take().filter(|(begun, _)| Some(begun) == merge_job).map(|(_, rest)| rest);
            self.haul = merge_job.map(|merge_job| Haul::new(merge_job.clone(), rest, replica, cx));
        }
        let haul = self.haul.as_mut()?;
        let (id, MergeJob { input_copy, slots, head, .. }) = (haul.id, haul.merge_job.clone());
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
                    tables: encode(&tallow_runs::Tables::default()),
                    generation,
                    position_min,
                    cursor,
                    bytes_max: config.chunk_bytes as u32,
                    remains: Some(haul.merge_job.complete.clone()),
                };
                if input_copy == config.id {
                    return Some(fetch);
                }
                cx.send(input_copy, fetch);
            }
            Supply::Parcels { cursor } if is_due => {
                haul.ask_at = cx.now + config.fetch_timeout;
                let to = if haul.merge_job.route == Route::FormerLog { Peer::dialled(input_copy) } else { command };
                cx.reply(to, FetchMergeJob { id, merge_job: haul.merge_job.clone().into(), cursor: cursor.clone() });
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
    fn new(merge_job: MergeJob, rest: Option<Supply>, replica: &mut Replica, cx: &mut Context) -> Self {
        let supply = rest.unwrap_or_else(|| match merge_job.route {
            Route::Store => Supply::Store,
            Route::Command | Route::FormerLog => Supply::Parcels { cursor: Bytes::new() },
            Route::Log => {
                let stretch = (merge_job.after.unwrap_or_default(), merge_job.head);
                let tap =
                    Box::new(Tap::new(merge_job.input_copy, BACKFILLING_STREAM, merge_job.slots.into(), stretch, cx));
                Supply::Log { tap, records: Vec::new(), bytes: 0 }
            }
        });
        let import = Some(Box::new(replica.begin_pooling(&merge_job)));
        Self { id: cx.random.u64(..), import, merge_job, supply, rest: None, ask_at: cx.now }
    }

    /// Hands the import to a job.
    fn write(&mut self, chunks: Vec<Bytes>, records: Vec<Record>, cx: &mut Context) {
        let (id, is_last) = (self.id, matches!(self.supply, Supply::Closed));
        let import = self.import.take().expect("one job writes at a time");
        cx.spawn(Work::Pool { id, import, chunks, records, is_last }.into());
    }
}
