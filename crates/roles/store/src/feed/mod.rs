//! Following the committed log.

pub(crate) mod reread;
mod sources;
pub(crate) mod tap;

use crate::Context;
use crate::directory::Directory;
use crate::replica::Replica;
use crate::seen::SeenFile;
use sources::Sources;
use std::collections::VecDeque;
use std::time::Duration;
use tallow_protocol::message::feed::{ACKNOWLEDGE_BYTES, Follow, Item, Span, Trimmed, Unfollow};
use tallow_protocol::message::view::ViewReply;
use tallow_protocol::{ChainHash, Ledger, Mark, Metrics, NodeId, Position, SlotSet, Waits};

/// How often the source is asked for a sign of life.
const HEARTBEAT: Duration = Duration::from_millis(20);
/// A source that is given more [patience](Feed::patience) is busy, and is asked less often. It stops sending after 100 ms.
const HEARTBEAT_MAX: Duration = Duration::from_millis(80);
/// The least [patience](Feed::patience). It is below an election's length, so a lost leader costs only the election.
const PATIENCE_MIN: Duration = Duration::from_millis(75);
/// The same while the leader is crowded. Commits then come in large batches, and each sequencer is silent and behind in its turn.
const PATIENCE_CROWDED: Duration = Duration::from_millis(500);
const HALF_LIFE: Duration = Duration::from_millis(400);
/// For how long the sequencers are probed often, after a reason for doubt. It outlasts the slowest election.
const WORRY: Duration = Duration::from_millis(300);
/// From when the followers give a leader up until both have its successor's first commit, rounded up.
const ELECTION_ROUND_TRIPS: u32 = 4;
/// A store that has not caught up with its source for this long is not ready.
const STALE: Duration = Duration::from_secs(3);

/// One attempt at a stream.
struct Stream {
    source: NodeId,
    attempt: u64,
    slots: SlotSet,
    /// Where the last span ended.
    received: Mark,
    /// What the source knows to be committed, once it has answered.
    committed: Option<Position>,
    /// Entries that are not applied yet. The source's window bounds them, as only applied ones are acknowledged.
    items: VecDeque<(ChainHash, Item)>,
    /// The ledger as of an entry, for a store that lacks one.
    books: Option<(Mark, Box<Ledger>)>,
    unacknowledged: usize,
    /// Whether the source trusted its leader when it was last heard.
    has_leader: bool,
    heard_at: Duration,
    /// For how long the source has been silent while this store was able to run, as of `turn_at`.
    silence: Duration,
    turn_at: Duration,
    follow_at: Duration,
}

pub(crate) struct Feed {
    sources: Sources,
    stream: Option<Stream>,
    /// How long sources have lately been silent.
    silences: Waits,
    worried_until: Duration,
    current_until: Duration,
    /// The latest word that the log no longer reaches back to the store.
    trimmed: Option<Trimmed>,
    switches: u64,
    gaps: u64,
}

impl Default for Feed {
    fn default() -> Self {
        let (sources, stream, worried_until, current_until, trimmed, switches, gaps) = Default::default();
        Self { sources, stream, silences: Waits::new(HALF_LIFE), worried_until, current_until, trimmed, switches, gaps }
    }
}

impl Feed {
    /// How long the source may be silent. It grows while sources are slow, since probing busy sequencers, or going from
    /// one to the next, only takes their time from commits. It doubles with each source that does not answer at all.
    fn patience(&self, now: Duration) -> Duration {
        let least = if self.sources.is_leader_crowded(now) { PATIENCE_CROWDED } else { PATIENCE_MIN };
        least.max(self.silences.late_after(self.stream.as_ref().map_or(now, |stream| stream.heard_at)))
    }

    pub(crate) fn handle_span(&mut self, from: NodeId, mut span: Span, seen: &mut SeenFile, cx: &mut Context) {
        let Some(stream) = self.stream.as_mut().filter(|it| (it.source, it.attempt) == (from, span.attempt)) else {
            return cx.send(from, Unfollow { attempt: span.attempt });
        };
        self.silences.note(std::mem::take(&mut stream.silence), cx.now);
        (stream.heard_at, stream.turn_at) = (cx.now, cx.now);
        stream.committed = stream.committed.max(Some(span.committed));
        stream.has_leader = span.has_leader;
        if !span.has_leader {
            self.worried_until = cx.now + WORRY;
        }
        let Some(repeated) = stream.received.position.checked_sub(span.after) else {
            (stream.attempt, stream.follow_at) = (cx.random.u64(..), cx.now);
            self.gaps += 1;
            return;
        };
        let shared = span.items.drain(..span.items.len().min(repeated as usize)).next_back();
        let follows_on = shared.map_or(span.after_hash, |(hash, _)| hash) == stream.received.hash;
        if !span.items.is_empty() {
            let end = span.items.iter().fold(stream.received, |mark, (hash, item)| mark.next(item.opens(), *hash));
            if !follows_on || end != span.stamp.mark {
                // The source has changed its history under the stream, so it must admit us anew.
                return self.restart();
            }
            let items = std::mem::take(&mut span.items);
            stream.unacknowledged += span.weight();
            stream.items.extend(items);
            stream.received = end;
            seen.raise(end);
            // Word of where to skip to was for the history that it had before, and may be of a rival to this one.
            self.trimmed = None;
        }
        if let Some(books) = span.books {
            stream.books = Some((span.stamp.mark, books));
        }
    }

    pub(crate) fn handle_trimmed(&mut self, from: NodeId, trimmed: Trimmed, now: Duration) {
        if self.stream.as_ref().is_some_and(|it| (it.source, it.attempt) == (from, trimmed.attempt)) {
            self.sources.note_trimmed(from, trimmed.after_min, now);
            self.sources.shun(from, now);
            (self.stream, self.trimmed) = (None, Some(trimmed));
        }
    }

    pub(crate) fn handle_view(&mut self, from: NodeId, reply: &ViewReply, position: Position, now: Duration) {
        let is_busy = self.stream.as_ref().is_some_and(|it| it.source == from && it.exhausted().is_none());
        self.sources.handle_reply(from, reply, is_busy, now);
        let Mark { term, position: committed, .. } = reply.stamp.mark;
        if let Some(stream) = self.stream.as_ref().filter(|it| it.committed.is_some_and(|known| known < committed)) {
            let (grace, election) = match self.patience(now) * 2 / 3 {
                // If the source has lost its leader, the other may be that leader, and the election will bring its commits.
                grace if term == stream.received.term => (grace, ELECTION_ROUND_TRIPS * self.sources.round_trip(from)),
                // An election has ended without it.
                _ if !stream.has_leader && reply.leads => Default::default(),
                grace => (grace, Duration::ZERO),
            };
            self.sources.challenge(from, position, grace, election, now);
        }
    }

    pub(crate) fn handle_unreachable(&mut self, node: NodeId, now: Duration) {
        // Only a stream that has worked is dropped at once, so that refused connections cannot make us spin.
        if self.stream.as_ref().is_some_and(|it| it.source == node && it.committed.is_some()) {
            self.abandon(now);
        }
    }

    /// Says that a signer knows of a position that did not arrive in time.
    pub(crate) fn worry(&mut self, now: Duration) {
        self.worried_until = now + WORRY;
    }

    /// Has the sequencers hear from us at once.
    pub(crate) fn prompt(&mut self) {
        self.sources.prompt();
    }

    /// The next entry to apply.
    pub(crate) fn next(&mut self, replica: &mut Replica, now: Duration) -> Option<(ChainHash, Item)> {
        let stream = self.stream.as_mut()?;
        if stream.slots != *replica.followed() {
            // What follows was cut down to the slots of the old placement.
            *stream = Stream::new(stream.source, stream.attempt.wrapping_add(1), replica, now);
            return None;
        }
        if let Some((_, books)) = stream.books.take_if(|(mark, _)| *mark == replica.head() && !replica.has_books()) {
            replica.adopt_books(*books);
        }
        let next = stream.items.pop_front();
        match &next {
            Some((_, item)) => stream.unacknowledged += item.weight(),
            None if stream.exhausted().is_some() => self.current_until = stream.heard_at + STALE,
            None => {}
        }
        next
    }

    /// Whether it has applied all that it has received.
    pub(crate) fn is_drained(&self) -> bool {
        self.stream.as_ref().is_none_or(|stream| stream.items.is_empty())
    }

    /// The way forward for a store that the log has left behind.
    pub(crate) fn stranded(&self, replica: &Replica, now: Duration) -> Option<&Trimmed> {
        let position = replica.position();
        let trimmed = self.trimmed.as_ref().filter(|trimmed| trimmed.summary.history.head() > replica.head())?;
        // What a recovery has decided is the same at every sequencer.
        let is_decided = !trimmed.keep.is_empty() || replica.has_pooled() || replica.has_strayed_from(&trimmed.summary);
        (is_decided || position < trimmed.after_min && self.sources.all_lack(position, now)).then_some(trimmed)
    }

    /// Starts afresh, after the replica has skipped ahead.
    pub(crate) fn restart(&mut self) {
        (self.stream, self.trimmed) = (None, None);
        self.sources.forgive();
    }

    /// Changes source if need be, and acknowledges. Returns when it next has something to do.
    pub(crate) fn flush(
        &mut self,
        replica: &Replica,
        seen: &SeenFile,
        directory: &Directory,
        cx: &mut Context,
    ) -> Duration {
        let (now, position) = (cx.now, replica.position());
        let patience = self.patience(now);
        let is_worried = now < self.worried_until && !self.sources.is_leader_crowded(now);
        self.sources.probe(is_worried.then_some(patience / 5), position, seen, directory, cx);
        if let Some(stream) = &mut self.stream {
            stream.silence += (now - std::mem::replace(&mut stream.turn_at, now)).min(2 * HEARTBEAT);
            if stream.silence >= patience + stream.way(&self.sources) {
                self.silences.note(stream.silence, now);
                // If none answers, the line may be full of what we asked for, and asking again would only add to it.
                if self.sources.is_any_prompt(PATIENCE_MIN, now) {
                    self.abandon(now);
                }
                self.worry(now);
            } else if stream
                .exhausted()
                .is_some_and(|committed| self.sources.is_behind(committed, stream.has_leader, now))
            {
                self.abandon(now);
            }
        }

        let distance = self.stream.as_ref().map(|stream| self.sources.distance(stream.source, directory, now));
        let is_better = |best: &NodeId| {
            distance.is_none_or(|distance| {
                self.sources.distance(*best, directory, now) < distance && self.sources.is_sound(*best, position, now)
            })
        };
        // Nearly every turn finds a source that none could better, and is spared ranking them all.
        if distance != Some(Sources::NEAREST)
            && let Some(best) = self.sources.best(position, directory, now).filter(is_better)
        {
            tracing::debug!(source = %best, position, "following the log");
            let mut stream = Stream::new(best, cx.random.u64(..), replica, now);
            if self.sources.all_lack(position, now) {
                stream.follow_at += HEARTBEAT;
            }
            self.stream = Some(stream);
            self.switches += 1;
        }

        let Some(stream) = &mut self.stream else { return now + HEARTBEAT };
        if now >= stream.follow_at || stream.unacknowledged >= ACKNOWLEDGE_BYTES {
            (stream.follow_at, stream.unacknowledged) = (now + (patience / 4).clamp(HEARTBEAT, HEARTBEAT_MAX), 0);
            let (bank, slots) = (replica.view().charter.bank, stream.slots.clone());
            let (attempt, after, seen, sealed) = (stream.attempt, replica.head(), seen.mark(), replica.sealed());
            let (has_pooled, wants_books) = (replica.has_pooled(), !replica.has_books());
            cx.send(
                stream.source,
                Follow { bank, stream: 0, attempt, slots, after, seen, sealed, has_pooled, wants_books },
            );
        }
        let alert = self.sources.is_challenged() || now > stream.heard_at + HEARTBEAT;
        stream.follow_at.min(now + if alert { HEARTBEAT / 4 } else { HEARTBEAT })
    }

    fn abandon(&mut self, now: Duration) {
        if let Some(stream) = self.stream.take() {
            self.sources.shun(stream.source, now);
            self.worry(now);
        }
    }

    /// Whether the store has lately had all that its source knew of.
    pub(crate) fn is_current(&self, now: Duration) -> bool {
        now < self.current_until
    }

    pub(crate) fn report(&self, position: Position, metrics: &mut Metrics) {
        let committed = self.stream.as_ref().and_then(|stream| stream.committed).unwrap_or(position);
        let lag = committed.saturating_sub(position) as f64;
        metrics.gauge("store_lag_entries", "Committed entries that the store knows of and has not applied.", lag);
        metrics.counter("store_source_switches", "Times that it chose a sequencer to follow.", self.switches);
        metrics.counter("store_feed_gaps", "Times that a piece of the log was lost on the way.", self.gaps);
    }
}

impl Stream {
    fn new(source: NodeId, attempt: u64, replica: &Replica, now: Duration) -> Self {
        Self {
            source,
            attempt,
            slots: replica.followed().clone(),
            received: replica.head(),
            committed: None,
            items: VecDeque::new(),
            books: None,
            unacknowledged: 0,
            has_leader: true,
            heard_at: now,
            silence: Duration::ZERO,
            turn_at: now,
            follow_at: now,
        }
    }

    /// How much of a silence is only the way to the source and back. Once it has answered, its answers overlap.
    fn way(&self, sources: &Sources) -> Duration {
        if self.committed.is_none() { sources.round_trip(self.source) } else { Duration::ZERO }
    }

    /// What the source knows to be committed, if it has sent all of that.
    fn exhausted(&self) -> Option<Position> {
        self.committed.filter(|committed| self.received.position >= *committed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;
    use tallow_disk::SimDisk;
    use tallow_protocol::message::view::Stamp;
    use tallow_protocol::{Generation, History, Summary, Term, fixture};

    #[test]
    fn word_of_where_to_skip_to_lapses_once_the_store_follows_another_generation() {
        let (config, disk, mut cx) =
            (Config::tiny(NodeId(10), fixture::view(1)), SimDisk::new(1).mount(), Context::new(1));
        let mut replica = Replica::open(&config, &disk).unwrap();
        let mut seen = SeenFile::open(&*disk, config.genesis.charter.bank, config.id, replica.history()).unwrap();
        let term = |nonce| Term { generation: Generation { number: 1, nonce }, number: 1, nonce: 0 };
        let mut history = History::default();
        history.push(Some(term(2)), [2; 16]);
        let summary = Box::new(Summary { history, ledger: Ledger::new(config.genesis) });
        let (incarnation, keep, orphans) = Default::default();
        let trimmed =
            Trimmed { stream: 0, attempt: 1, incarnation, after_min: 1, summary, keep, orphans, is_whole: false };
        let mut feed = Feed { stream: Some(Stream::new(NodeId(1), 1, &replica, cx.now)), ..Feed::default() };
        feed.handle_trimmed(NodeId(1), trimmed, cx.now);

        feed.stream = Some(Stream::new(NodeId(2), 2, &replica, cx.now));
        let stamp = Stamp { incarnation, mark: replica.head().next(Some(term(1)), [1; 16]) };
        let (items, after_hash) = (vec![([1; 16], Item::Opening(term(1)))], replica.head().hash);
        let span = Span {
            stream: 0,
            attempt: 2,
            after: 0,
            after_hash,
            stamp,
            committed: 1,
            has_leader: true,
            items,
            books: None,
        };
        feed.handle_span(NodeId(2), span, &mut seen, &mut cx);
        let (hash, item) = feed.next(&mut replica, cx.now).unwrap();
        replica.apply(hash, &item);
        assert_eq!(feed.stranded(&replica, cx.now), None);
    }
}
