//! Pushes the committed log to stores, each cut down to its own keys.
//!
//! Streams that are at the same position share one pass over each entry, and a table sends each record straight
//! to the streams that may want it, so the work does not grow with the number of stores.

use crate::group::Group;
use crate::log::{self, Missing};
use crate::packed::{Unpacked, unpack};
use crate::state::Restart;
use crate::{Context, Error};
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::feed::{
    BACKFILLING_STREAM, Follow, Item, KEEP_ALIVE, STREAMS_MAX, Span, Trimmed, Unfollow, WINDOW_BYTES,
};
use tallow_protocol::message::peer::{LogEntry, Payload};
use tallow_protocol::message::view::Stamp;
use tallow_protocol::{
    ChainHash, EncodedWrite, Generation, Key, Mark, Peer, Position, Records, SlotSet, Source, Summary, Turnover,
};

const SILENCE_MAX: Duration = KEEP_ALIVE.saturating_mul(20);
/// A store that has missed five of its heartbeats is sent no more until it speaks. When a zone is lost, the new leader has a
/// backlog, and feeding that zone's stores would take a third of its time.
const QUIET_MAX: Duration = Duration::from_millis(100);
/// How much log one pass reads, which bounds what a stream is sent at once.
const PASS_BYTES: usize = 512 << 10;
/// The most weight in one span, unless it has only one entry. A store waits only so long for each, however narrow its line.
const SPAN_BYTES: usize = 64 << 10;
/// How many passes one turn makes beyond those that keep pace with its commits.
const CATCH_UP_PASSES: u64 = 2;
/// A stream that lags waits for those up to this far behind it, so that they share passes from then on.
const GATHER_ENTRIES: Position = 256;

#[derive(Debug, Default)]
pub(crate) struct Feed {
    streams: Vec<Stream>,
    /// For each first byte of a key, the indexes of the streams that want some such keys. Empty when out of date.
    routes: Vec<Vec<usize>>,
    /// The committed position and [`Group::applied_bytes`] at the last push.
    applied: (Position, u64),
    /// The last entries of stores, where our next entry has proved not to follow from them.
    pub forks: Vec<Mark>,
    pub records_sent: u64,
}

#[derive(Debug)]
struct Stream {
    store: Peer,
    number: u8,
    attempt: u64,
    slots: SlotSet,
    heard_at: Duration,
    owes_answer: bool,
    sent: Mark,
    /// The furthest commit that the store had met when it opened the stream.
    seen: Mark,
    sealed: Generation,
    has_pooled: bool,
    /// Whether our log holds both of those. Until it does, the stream is sent nothing.
    is_admitted: bool,
    /// The last entry that it may be sent in this turn.
    end: Position,
    /// Whether an entry of ours has been seen to hash on from the store's last.
    is_chained: bool,
    wants_books: bool,
    /// The end and weight of each unacknowledged span, and the sum of those weights.
    unacknowledged: VecDeque<(Position, usize)>,
    unacknowledged_weight: usize,
    /// The span being gathered, if the stream is in the pass under way.
    items: Option<Vec<(ChainHash, Item)>>,
    /// Its share of the entry being dealt.
    records: Records,
    /// Whether its store has missed its heartbeats.
    is_quiet: bool,
    /// Whether its next entry has proved to be missing in this turn.
    is_blocked: bool,
    is_closed: bool,
}

impl Feed {
    pub fn stream_count(&self) -> usize {
        self.streams.len()
    }

    /// Forgets every stream, because the log may no longer be the one that they were following.
    pub fn close_all(&mut self) {
        *self = Self { records_sent: self.records_sent, ..Self::default() };
    }

    pub fn handle_follow(&mut self, store: Peer, follow: Follow, now: Duration) {
        let Follow { stream: number, attempt, slots, after, seen, sealed, has_pooled, wants_books, .. } = follow;
        let index = self.streams.iter().position(|stream| (stream.store.node, stream.number) == (store.node, number));
        if let Some(stream) = index.map(|index| &mut self.streams[index]).filter(|stream| stream.attempt == attempt) {
            while let Some((_, weight)) = stream.unacknowledged.pop_front_if(|(through, _)| *through <= after.position)
            {
                stream.unacknowledged_weight -= weight;
            }
            (stream.store, stream.heard_at, stream.owes_answer) = (store, now, true);
            (stream.sent, stream.wants_books) = (stream.sent.max(after), wants_books);
        } else if number < STREAMS_MAX {
            index.map(|index| self.streams.swap_remove(index));
            self.routes.clear();
            self.streams.push(Stream {
                store,
                number,
                attempt,
                slots,
                heard_at: now,
                owes_answer: true,
                sent: after,
                seen,
                sealed,
                has_pooled,
                is_admitted: false,
                end: 0,
                is_chained: number == BACKFILLING_STREAM,
                wants_books,
                unacknowledged: VecDeque::new(),
                unacknowledged_weight: 0,
                items: None,
                records: Records::default(),
                is_quiet: false,
                is_blocked: false,
                is_closed: false,
            });
        }
    }

    pub fn handle_unfollow(&mut self, store: Peer, Unfollow { attempt }: Unfollow) {
        for stream in &mut self.streams {
            stream.is_closed |= (stream.store.node, stream.attempt) == (store.node, attempt);
        }
    }

    /// Sends what the streams have room for. Returns whether there is more that could be sent at once.
    pub fn push(&mut self, group: &Group, cx: &mut Context) -> Result<bool, Error> {
        let count = self.streams.len();
        self.streams.retain(|stream| !stream.is_closed && cx.now < stream.heard_at + SILENCE_MAX);
        if self.streams.len() < count || self.routes.is_empty() {
            self.route();
        }
        let (edge, bytes_before) =
            std::mem::replace(&mut self.applied, (group.state().position(), group.applied_bytes()));
        let fresh_bytes = group.applied_bytes() - bytes_before;
        let mut passes = CATCH_UP_PASSES + fresh_bytes.div_ceil(PASS_BYTES as u64);
        self.streams.iter_mut().for_each(|stream| stream.admit(group, cx));
        // Those nearest the end go first: payments are waiting for them.
        let has_more = loop {
            let wanting = self.streams.iter().filter(|stream| stream.wants_more() && !stream.is_blocked);
            let starts = wanting.map(|stream| stream.sent.position);
            let Some(front) = starts.clone().max() else { break false };
            let reach = if front >= edge { 0 } else { GATHER_ENTRIES };
            let start = starts.filter(|start| front - start <= reach).fold(front, Position::min);
            if passes == 0 {
                break true;
            }
            if self.pass(start, group, cx)? > start {
                passes -= 1;
            } else {
                // The entry is not at hand, so this stream must not hold up those in front of it.
                self.streams.iter_mut().for_each(|stream| stream.is_blocked |= stream.sent.position == start);
            }
        };
        for stream in self.streams.iter_mut().filter(|stream| stream.owes_answer && stream.is_open()) {
            stream.send(group, cx);
        }
        Ok(has_more)
    }

    fn route(&mut self) {
        self.routes = vec![Vec::new(); 256];
        for (index, stream) in self.streams.iter().enumerate() {
            for slots in stream.slots.stretches() {
                for route in &mut self.routes[usize::from(slots.first >> 8)..=usize::from(slots.last >> 8)] {
                    if route.last() != Some(&index) {
                        route.push(index);
                    }
                }
            }
        }
    }

    /// Reads on from `start`, and sends one span to each stream with room that it meets. Returns where they end.
    fn pass(&mut self, start: Position, group: &Group, cx: &mut Context) -> Result<Position, Error> {
        let (mut through, mut bytes, mut missing) = (start, 0, None);
        // It stops at the nearest end, so that no stream is dealt an entry past its own.
        let ends = self.streams.iter().filter(|stream| stream.wants_more()).map(|stream| stream.end);
        let end = ends.filter(|end| *end > start).min().unwrap_or(start);
        while through < end && bytes < PASS_BYTES && missing.is_none() {
            let is_met = |stream: &&mut Stream| stream.sent.position == through && stream.wants_more();
            self.streams.iter_mut().filter(is_met).for_each(|stream| stream.items = Some(Vec::new()));
            match group.log().read(through + 1) {
                Ok(entry) => {
                    self.check_chains(through, entry);
                    // Reading on for nobody would keep old files in memory, in the place of those that others wait for.
                    if self.streams.iter().all(|stream| stream.items.is_none()) {
                        break;
                    }
                    (through, bytes) = (through + 1, bytes + log::weight(entry));
                    self.deal(through, entry)?;
                }
                Err(why) => missing = Some(why),
            }
        }
        for stream in self.streams.iter_mut().filter(|stream| stream.items.is_some()) {
            match missing {
                _ if through > stream.sent.position => stream.send(group, cx),
                Some(Missing::Gone(after_min)) => {
                    stream.close(after_min, group.state().summary(), None, group, cx);
                }
                _ => {}
            }
            stream.items = None;
        }
        Ok(through)
    }

    /// Closes the new streams at `after` that the entry does not follow from. Their own last hash may be out of memory.
    fn check_chains(&mut self, after: Position, entry: &LogEntry) {
        let is_due = |it: &&mut Stream| !it.is_chained && it.items.is_some() && it.sent.position == after;
        for stream in self.streams.iter_mut().filter(is_due) {
            stream.is_chained = entry.hash_after(stream.sent.hash) == entry.hash;
            if !stream.is_chained {
                (stream.items, stream.is_closed) = (None, true);
                self.forks.push(stream.sent);
            }
        }
    }

    /// Adds an entry to the spans being gathered.
    fn deal(&mut self, position: Position, entry: &LogEntry) -> Result<(), Error> {
        let mut turnover = Turnover::default();
        let item = match &entry.payload {
            Payload::Empty | Payload::Membership(_) => Some(Item::Nothing),
            Payload::Opening(term) => Some(Item::Opening(*term)),
            Payload::Recovery(recovery) => Some(Item::Recovery(Box::new((***recovery).clone()))),
            Payload::Entry(bytes) => match unpack(position, bytes, |write| self.deal_write(write))? {
                Unpacked::Command(command) => Some(Item::Command(command)),
                Unpacked::Claims(sums) => {
                    turnover = sums;
                    None
                }
            },
        };
        for Stream { items, records, .. } in &mut self.streams {
            let Some(items) = items else { continue };
            let claims = || {
                self.records_sent += records.count() as u64;
                let room = Records::with_capacity(records.bytes() + records.bytes() / 4);
                Item::Claims(std::mem::replace(records, room), turnover.clone())
            };
            items.push((entry.hash, item.clone().unwrap_or_else(claims)));
        }
        Ok(())
    }

    #[inline]
    fn deal_write(&mut self, write: &EncodedWrite) {
        for &index in &self.routes[usize::from(write.key[0])] {
            let stream = &mut self.streams[index];
            if stream.items.is_some() && stream.slots.contains(&Key(*write.key)) {
                stream.records.push_encoded(write);
            }
        }
    }
}

/// Whether a log that ends here may be merely behind a store's mark. Without a leader it cannot catch up, and its entries
/// are all that a store which has crashed can get. They are below the mark, so the store still has that to show.
fn may_lead_to(end: &Mark, seen: &Mark) -> bool {
    let is_earlier = end.generation() == seen.generation() && end.term.number < seen.term.number;
    end.position < seen.position && (end.term == seen.term || is_earlier)
}

impl Stream {
    fn is_open(&self) -> bool {
        self.is_admitted && !self.is_closed
    }

    /// Whether it has room for an entry that it may be sent.
    fn wants_more(&self) -> bool {
        self.is_open() && !self.is_quiet && self.unacknowledged_weight < WINDOW_BYTES && self.sent.position < self.end
    }

    /// Decides whether our log leads on from the store's. If a recovery has seen to it that it never will, says so.
    fn admit(&mut self, group: &Group, cx: &mut Context) {
        let (state, after_min) = (group.state(), group.log().trimmed());
        self.is_blocked = false;
        self.is_quiet = self.number == 0 && !self.unacknowledged.is_empty() && cx.now > self.heard_at + QUIET_MAX;
        if self.number == BACKFILLING_STREAM {
            // The recovery counts on all of the merge job, whether or not it was committed.
            (self.is_admitted, self.end) = (group.holds(&self.seen), self.seen.position);
            return;
        }
        // A commit reaches our disk only with the next write. Without a leader, only the store's mark can tell of the last.
        let knows_more = !group.trusts_leader() && self.seen.position > state.position() && group.holds(&self.seen);
        self.end = if knows_more { self.seen.position } else { state.position() };
        // Under a fence nothing more commits, and the recovery wants each store as far as it can get.
        // The store's mark of a lower rival generation would be lost under ours.
        let is_waived =
            group.has_overruled(&self.seen) || group.is_fenced() && self.seen.generation() >= group.generation();
        let is_waived = is_waived || !group.trusts_leader() && may_lead_to(&state.mark(), &self.seen);
        self.is_admitted = group.is_serving() && group.holds(&self.sent) && (is_waived || group.holds(&self.seen));
        self.is_admitted &= !self.has_pooled;
        let may_displace = group.has_overruled(&self.sent) && group.lineage().includes(self.seen.generation());
        if !group.is_serving() || !may_displace {
            return;
        }
        if let Some(Restart { summary, sources, .. }) = state.restart.as_deref()
            && let head = summary.history.head()
            && (self.sent.generation() < head.generation() && after_min <= head.position)
            && let source @ Some(_) =
                Source::find((sources, head.generation()), self.store.node, &self.sent, self.sealed, &summary.history)
        {
            self.close(after_min, summary.clone(), source, group, cx);
        } else if !self.is_admitted || !state.history.descends_from(&self.sent, &state.ledger.losses) {
            self.close(Position::MAX, state.summary(), None, group, cx);
        }
    }

    fn send(&mut self, group: &Group, cx: &mut Context) {
        let mut items = self.items.take().unwrap_or_default();
        loop {
            let mut weight = 0;
            let is_over = |(_, item): &(_, Item)| {
                weight += item.weight();
                weight > SPAN_BYTES
            };
            let Some(fit) = items.iter().position(is_over).map(|fit| fit.max(1)).filter(|fit| *fit < items.len())
            else {
                return self.send_span(items, group, cx);
            };
            self.send_span(items.drain(..fit).collect(), group, cx);
        }
    }

    fn send_span(&mut self, items: Vec<(ChainHash, Item)>, group: &Group, cx: &mut Context) {
        let (after, after_hash) = (self.sent.position, self.sent.hash);
        self.sent = items.iter().fold(self.sent, |mark, (hash, item)| mark.next(item.opens(), *hash));
        let state = group.state();
        let span = Span {
            stream: self.number,
            attempt: self.attempt,
            after,
            after_hash,
            stamp: Stamp { mark: self.sent, ..group.stamp() },
            committed: state.position(),
            has_leader: group.trusts_leader(),
            items,
            books: (self.wants_books && self.sent == state.mark()).then(|| Box::new(state.ledger.clone())),
        };
        if !span.items.is_empty() {
            let weight = span.weight();
            self.unacknowledged.push_back((self.sent.position, weight));
            self.unacknowledged_weight += weight;
        }
        self.wants_books &= span.books.is_none();
        self.owes_answer = false;
        cx.reply(self.store, span);
    }

    fn close(
        &mut self,
        after_min: Position,
        summary: Summary,
        source: Option<&Source>,
        group: &Group,
        cx: &mut Context,
    ) {
        let (stream, attempt, incarnation) = (self.number, self.attempt, group.stamp().incarnation);
        let (keep, orphans) = source.map(|it| (it.slots.clone(), it.orphans.clone())).unwrap_or_default();
        let (summary, is_whole) = (Box::new(summary), group.log().is_whole());
        cx.reply(self.store, Trimmed { stream, attempt, incarnation, after_min, summary, keep, orphans, is_whole });
        self.is_closed = true;
    }
}
