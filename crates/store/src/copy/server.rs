//! Serving chunks to peers.

use crate::Context;
use crate::job::{Scan, Work};
use crate::replica::{Frozen, Replica};
use bytes::Bytes;
use std::time::Duration;
use tallow_protocol::message::copy::{Fetch, FetchReply};
use tallow_protocol::{Mark, Metrics, Peer};
use tallow_runs::Damage;

/// How many chunks may be being read.
const EXPORTS_MAX: usize = 16;
/// How long one snapshot is reused. The first chunk from a new one is costly, but an old one pins deleted files.
const SNAPSHOT_LIFE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Server {
    frozen: Option<(Frozen, Duration)>,
    /// The fetches that are being read, so that one sent again is not read twice.
    exports: Vec<(Peer, u64)>,
    bytes_sent: u64,
}

impl Server {
    pub(crate) fn handle(&mut self, from: Peer, fetch: &Fetch, bytes_max: usize, replica: &Replica, cx: &mut Context) {
        let Fetch { id, slots, generation, position_min, .. } = *fetch;
        if self.exports.contains(&(from, id)) {
            return;
        }
        let has_reached = replica.generation() == generation && replica.position() >= position_min;
        let able = has_reached && slots.count() > 0 && replica.complete().covers(slots);
        let cursor = borsh::from_slice(&fetch.cursor).ok().filter(|_| able && self.exports.len() < EXPORTS_MAX);
        let Some(cursor) = cursor else { return cx.reply(from, FetchReply { id, chunk: None }) };

        self.frozen.take_if(|(frozen, _)| frozen.head.position < position_min || !frozen.complete.covers(slots));
        let (frozen, _) = self.frozen.get_or_insert_with(|| (replica.freeze(), cx.now + SNAPSHOT_LIFE));
        let scan = Scan { snapshot: frozen.snapshot.clone(), slots, cursor, bytes_max };
        self.exports.push((from, id));
        cx.spawn(Work::Export { to: from, id, head: frozen.head, scan }.into());
    }

    pub(crate) fn finish(
        &mut self,
        to: Peer,
        id: u64,
        chunk: Result<(Mark, Bytes), Damage>,
        replica: &mut Replica,
        cx: &mut Context,
    ) {
        self.exports.retain(|export| *export != (to, id));
        match &chunk {
            Ok((_, bytes)) => self.bytes_sent += bytes.len() as u64,
            Err(_) => self.forget_snapshot(),
        }
        cx.reply(to, FetchReply { id, chunk: chunk.map_err(|damage| replica.engine.report_damage(damage)).ok() });
    }

    /// Has the next chunk read from a new snapshot, as the last one holds something wrong.
    pub(crate) fn forget_snapshot(&mut self) {
        self.frozen = None;
    }

    pub(crate) fn flush(&mut self, now: Duration) {
        self.frozen.take_if(|(_, expires_at)| now >= *expires_at);
    }

    pub(crate) fn report(&self, metrics: &mut Metrics) {
        metrics.counter("store_copy_sent_bytes", "Bytes of records served to other stores.", self.bytes_sent);
    }
}
