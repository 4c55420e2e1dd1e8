//! Taking what other stores and logs have left of some slots, before a recovery makes this store their source.
//!
//! The recovery replaces every log, and the other stores refill from this one. So a record that is not here by then is lost.
//! What is backfilled stays out of use until the recovery begins, since it may yet go on from another history.

use super::encode;
use crate::feed::tap::Tap;
use crate::job::Work;
use crate::replica::Replica;
use crate::{Config, Context};
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::copy::{Fetch, FetchReply};
use tallow_protocol::message::feed::{BACKFILLING_STREAM, Item, Span, Unfollow};
use tallow_protocol::message::recover::FetchBackup;
use tallow_protocol::{Lot, NodeId, Peer, Record};
use tallow_runs::Import;

/// Lots are taken one by one, so that each adds only what the others lacked. But none waits longer for one that stands still.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long it goes on for a command that has fallen silent, and may be run again.
const WANTED_FOR: Duration = Duration::from_secs(60);
/// How soon a peer that could not give a chunk is asked again.
const RETRY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Backfiller {
    /// The donors that are only backups, each with the command that reads it.
    pub(crate) couriers: BTreeMap<NodeId, Peer>,
    wanted: Vec<Lot>,
    wanted_at: Duration,
    hauls: Vec<Haul>,
    /// When a haul last began or advanced.
    advanced_at: Duration,
    bytes: u64,
}

/// A lot on its way in.
struct Haul {
    lot: Lot,
    /// Names the chunk that is wanted next, or the job that writes.
    id: u64,
    /// It is away while a job writes.
    import: Option<Box<Import>>,
    supply: Supply,
}

enum Supply {
    Store { ask_at: Duration },
    Log { tap: Box<Tap>, records: Vec<Record>, bytes: usize },
}

impl Backfiller {
    /// Takes these lots from now on, and no others.
    pub(crate) fn want(&mut self, lots: Vec<Lot>, cx: &mut Context) {
        let imports = self.hauls.extract_if(.., |haul| !lots.contains(&haul.lot)).filter_map(|haul| haul.import);
        imports.for_each(|import| cx.spawn(Work::Abandon(import).into()));
        (self.wanted, self.wanted_at) = (lots, cx.now);
    }

    /// How much it has received.
    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Whether this is the id of one of its chunks or jobs.
    pub(crate) fn owns(&self, id: u64) -> bool {
        self.hauls.iter().any(|haul| haul.id == id)
    }

    pub(crate) fn handle_chunk(&mut self, FetchReply { id, chunk }: FetchReply, cx: &mut Context) {
        let Some(haul) = self.hauls.iter_mut().find(|haul| haul.id == id) else { return };
        if let Some((_, chunk)) = chunk.filter(|(head, _)| *head == haul.lot.head)
            && let Some(import) = haul.import.take()
        {
            (self.bytes, self.advanced_at) = (self.bytes + chunk.len() as u64, cx.now);
            cx.spawn(Work::Import { id, import, chunk }.into());
        } else if let Supply::Store { ask_at } = &mut haul.supply {
            *ask_at = cx.now + RETRY;
        }
    }

    pub(crate) fn handle_span(&mut self, from: NodeId, span: Span, cx: &mut Context) {
        let tap = self.hauls.iter_mut().find_map(|haul| match &mut haul.supply {
            Supply::Log { tap, .. } if tap.has_asked_for(from, &span) => Some(tap),
            _ => None,
        });
        match tap {
            Some(tap) => tap.handle(span, cx),
            None => cx.send(from, Unfollow { attempt: span.attempt }),
        }
    }

    /// Takes back an import from its job.
    pub(crate) fn finish(&mut self, id: u64, import: Box<Import>, cx: &mut Context) {
        let haul = self.hauls.iter_mut().find(|haul| haul.id == id).expect("it owns the job");
        (haul.id, haul.import, self.advanced_at) = (cx.random.u64(..), Some(import), cx.now);
        if let Supply::Store { ask_at } = &mut haul.supply {
            *ask_at = cx.now;
        }
    }

    pub(crate) fn flush(&mut self, config: &Config, replica: &mut Replica, cx: &mut Context) {
        if cx.now >= self.wanted_at + WANTED_FOR {
            self.want(Vec::new(), cx);
        }
        // Until then a checkpoint may still take records away, of its own or of those that it backfills.
        let is_settled = !self.wanted.is_empty() && replica.is_saved();
        for haul in self.hauls.extract_if(.., |haul| is_settled && haul.is_done()) {
            self.wanted.retain(|lot| *lot != haul.lot);
            replica.keep_backfilled(haul.lot, haul.import.expect("it is done").without_chunks());
        }
        // A sequencer gives a store one such stream at a time.
        let is_free =
            |lot: &&Lot| !replica.has_backfilled(lot) && self.hauls.iter().all(|it| it.lot.donor != lot.donor);
        if is_settled
            && (self.hauls.is_empty() || cx.now >= self.advanced_at + PATIENCE)
            && let Some(lot) = self.wanted.iter().find(is_free)
        {
            self.hauls.push(Haul::new(lot.clone(), replica, cx));
            self.advanced_at = cx.now;
        }
        for haul in &mut self.hauls {
            let bytes = haul.flush(config, replica, self.couriers.get(&haul.lot.donor), cx);
            if bytes > 0 {
                (self.bytes, self.advanced_at) = (self.bytes + bytes as u64, cx.now);
            }
        }
    }
}

impl Haul {
    fn new(lot: Lot, replica: &mut Replica, cx: &mut Context) -> Self {
        let supply = lot.after.map_or(Supply::Store { ask_at: cx.now }, |after| {
            let tap = Tap::new(lot.donor, BACKFILLING_STREAM, lot.slots.into(), (after, lot.head), cx);
            Supply::Log { tap: Box::new(tap), records: Vec::new(), bytes: 0 }
        });
        Self { id: cx.random.u64(..), import: Some(Box::new(replica.begin_backfilling(lot.slots))), lot, supply }
    }

    fn is_done(&self) -> bool {
        self.import.as_ref().is_some_and(|import| match &self.supply {
            Supply::Store { .. } => import.cursor().is_none(),
            Supply::Log { tap, records, .. } => tap.is_done() && records.is_empty(),
        })
    }

    /// Asks for more. Returns how much of a log it has taken.
    fn flush(&mut self, config: &Config, replica: &Replica, courier: Option<&Peer>, cx: &mut Context) -> usize {
        let (id, Lot { donor, slots, head, .. }) = (self.id, &self.lot);
        match &mut self.supply {
            Supply::Store { ask_at } => {
                if let Some(cursor) = self.import.as_ref().and_then(|it| it.cursor()).filter(|_| cx.now >= *ask_at) {
                    *ask_at = cx.now + config.fetch_timeout;
                    let (generation, position_min, cursor) = (head.generation(), head.position, encode(&cursor));
                    let fetch = Fetch { id, slots: *slots, generation, position_min, cursor, takes_remains: true };
                    match courier {
                        Some(command) => cx.reply(*command, FetchBackup { donor: *donor, fetch }),
                        None => cx.send(*donor, fetch),
                    }
                }
                0
            }
            Supply::Log { tap, records, bytes } => {
                let (before, bytes_max) = (*bytes, config.engine.memtable_bytes / 4);
                while let Some(item) = (*bytes < bytes_max).then(|| tap.next()).flatten() {
                    *bytes += item.weight();
                    if let Item::Claims(new, _) = item {
                        records.extend(new.iter());
                    }
                }
                let taken = *bytes - before;
                let is_due = *bytes >= bytes_max || tap.is_done() && !records.is_empty();
                if let Some(import) = self.import.take_if(|_| is_due) {
                    *bytes = 0;
                    cx.spawn(Work::ImportRecords { id, import, records: std::mem::take(records) }.into());
                }
                if !tap.is_done() {
                    tap.follow(replica.view().charter.bank, cx);
                }
                taken
            }
        }
    }
}
