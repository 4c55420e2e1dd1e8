//! Serving chunks to peers.

use crate::Context;
use crate::job::{Scan, Work};
use crate::replica::{Frozen, Replica, Wanted};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::copy::{Fetch, FetchReply};
use tallow_protocol::{Mark, Metrics, Peer, Positions, SlotSet};
use tallow_runs::{Cursor, Damage};

/// How many chunks may be being read.
const EXPORTS_MAX: usize = 16;
/// How long one snapshot is reused. The first chunk from a new one is costly, but an old one pins deleted files.
const SNAPSHOT_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Server {
    /// Snapshots and when they expire, by the entries that they are of, and by whether they are of the remains.
    frozen: BTreeMap<(Positions, bool), (Frozen, Duration)>,
    /// The fetches that are being read, so that one sent again is not read twice.
    exports: Vec<(Peer, u64)>,
    bytes_sent: u64,
}

impl Server {
    /// Returns the answer, unless that comes with [`Self::finish`].
    pub(crate) fn handle(
        &mut self,
        from: Peer,
        fetch: &Fetch,
        bytes_max: usize,
        replica: &Replica,
        cx: &mut Context,
    ) -> Option<FetchReply> {
        let Fetch { id, slots, written, generation, position_min, .. } = *fetch;
        let Ok(tables) = borsh::from_slice(&fetch.tables) else { return Some(FetchReply { id, chunk: None }) };
        let (wanted, takes_remains) = (Wanted { written, tables }, fetch.remains.is_some());
        let is_enough = |complete: &SlotSet| {
            fetch.remains.as_ref().map_or_else(|| complete.covers(slots), |it| it.without(complete).is_empty())
        };
        if self.exports.contains(&(from, id)) {
            return None;
        }
        let has_reached = replica.generation() == generation && replica.position() >= position_min;
        // Until it is saved, records of a history that it has left may not be withdrawn yet.
        let has_slots = if takes_remains {
            replica.is_saved() && !replica.doubts_damage() && is_enough(replica.intact())
        } else {
            replica.complete().covers(slots) || replica.has_all(slots, &wanted)
        };
        let able = has_reached && slots.count() > 0 && has_slots;
        let cursor = borsh::from_slice(&fetch.cursor).ok().filter(|_| able && self.exports.len() < EXPORTS_MAX);
        let Some(cursor) = cursor else { return Some(FetchReply { id, chunk: None }) };

        let mut frozen = self.frozen.remove(&(written, takes_remains));
        // A snapshot that was taken while the slots were damaged is not used again, since `has_all` speaks of the present files.
        frozen.take_if(|(frozen, _)| frozen.head.position < position_min || !is_enough(&frozen.complete));
        // A merge job starts on all that this store has by now, which may have grown without its position.
        frozen.take_if(|_| takes_remains && cursor == Cursor::START);
        let freeze = || if takes_remains { replica.freeze_remains() } else { replica.freeze_only(written) };
        let frozen = frozen.unwrap_or_else(|| (freeze(), cx.now + SNAPSHOT_LIFE));
        let (frozen, _) = self.frozen.entry((written, takes_remains)).or_insert(frozen);
        let bytes_max = bytes_max.min(fetch.bytes_max as usize);
        let scan = Scan { snapshot: frozen.snapshot.only(wanted.tables), slots, cursor, bytes_max };
        self.exports.push((from, id));
        cx.spawn(Work::Export { to: from, id, head: frozen.head, scan }.into());
        None
    }

    pub(crate) fn finish(
        &mut self,
        to: Peer,
        id: u64,
        chunk: Result<(Mark, Bytes), Damage>,
        replica: &mut Replica,
    ) -> FetchReply {
        self.exports.retain(|export| *export != (to, id));
        match &chunk {
            Ok((_, bytes)) => self.bytes_sent += bytes.len() as u64,
            Err(_) => self.forget_snapshot(),
        }
        FetchReply { id, chunk: chunk.map_err(|damage| replica.engine.report_damage(damage)).ok() }
    }

    /// Has the next chunk read from a new snapshot, as the last one holds something wrong.
    pub(crate) fn forget_snapshot(&mut self) {
        self.frozen.clear();
    }

    pub(crate) fn flush(&mut self, now: Duration) {
        self.frozen.retain(|_, (_, expires_at)| now < *expires_at);
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        metrics.counter("store_copy_sent_bytes", "Bytes of records served to other stores.", self.bytes_sent);
    }
}
