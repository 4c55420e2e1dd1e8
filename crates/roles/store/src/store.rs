//! The store as a machine: routes events to its parts, and orders their work within a turn.

use crate::copy::{Backfiller, Fetcher, Peers, Refill, Rejoin, Server, Verdict};
use crate::directory::Directory;
use crate::exporter::Exporter;
use crate::feed::Feed;
use crate::feed::reread::{self, Reread};
use crate::heartbeat::Pulse;
use crate::job::Scan;
use crate::job::{Outcome, Work};
use crate::reads::Reads;
use crate::recount::{Finding, Recounts};
use crate::replica::Replica;
use crate::seen::SeenFile;
use crate::{Config, Context, Done, Job, OpenError};
use std::sync::Arc;
use std::time::Duration;
use tallow_archive::{Archive, Schedule};
use tallow_disk::{Disk, Sidestep};
use tallow_protocol::message::copy::{DescentReply, Fetch, FetchReply};
use tallow_protocol::message::feed::{BACKFILLING_STREAM, Item, Progress, Trimmed};
use tallow_protocol::message::healing::HEARTBEAT_PERIOD;
use tallow_protocol::message::recover::{Backfill, Count, Holdings, Inspect, Inspected, RecordHoldings, Unpooled};
use tallow_protocol::message::store_admin::StoreStatus;
use tallow_protocol::message::view::ViewQuery;
use tallow_protocol::{
    ChainHash, Command, Event, Generation, Halt, Machine, Mark, Message, Metrics, Peer, Position, SlotSet, Slots,
};
use tallow_runs::Cursor;

/// One store.
pub struct Store {
    config: Config,
    replica: Replica,
    seen: SeenFile,
    directory: Directory,
    feed: Feed,
    reread: Reread,
    reads: Reads,
    peers: Peers,
    rejoin: Option<Rejoin>,
    fetcher: Fetcher,
    backfiller: Backfiller,
    refill: Refill,
    server: Server,
    exporter: Exporter,
    recounts: Recounts,
    pulse: Pulse,
    /// The disk, until any files that were set aside on it have been deleted.
    unswept: Option<Arc<dyn Disk>>,
    /// What the sequencers were last told, and when to tell them again.
    reported: (Position, Duration),
    scrub_at: Duration,
    ready: bool,
    /// Once it is asked to stop, the entry to save first, which spares the next start a replay.
    stop_at: Option<Mark>,
    /// Where it stood on a branch that a recovery did not go on from, until it has been refilled.
    strayed_at: Option<Position>,
    /// The generation that it stays out of, since that lacks some of its records.
    stays_out_of: Option<Generation>,
    applied: u64,
    skips: u64,
    catch_ups: u64,
}

impl Store {
    /// Starts from whatever the disk holds. An empty disk is position zero, and an old one an earlier position.
    pub fn open(mut config: Config, disk: Arc<dyn Disk>, cx: &mut Context) -> Result<Self, OpenError> {
        config.engine.number_jump = cx.random.u32(..);
        let disk = Sidestep::over(disk).map_err(tallow_runs::Error::from)?;
        let replica = Replica::open(&config, &disk)?;
        tracing::info!(position = replica.position(), complete = %replica.complete(), "opened the store");
        Ok(Self {
            seen: SeenFile::open(&*disk, config.genesis.charter.bank, config.id, replica.history())
                .map_err(tallow_runs::Error::from)?,
            directory: Directory::new(&config, replica.view(), cx),
            scrub_at: cx.now + config.scrub_interval,
            exporter: Exporter::new(config.archive.clone()),
            config,
            replica,
            feed: Feed::default(),
            reread: Reread::default(),
            reads: Reads::default(),
            peers: Peers::default(),
            rejoin: None,
            fetcher: Fetcher::default(),
            backfiller: Backfiller::default(),
            refill: Refill::default(),
            server: Server::default(),
            recounts: Recounts::default(),
            pulse: Pulse::new(disk.clone()),
            unswept: Some(disk),
            reported: (0, Duration::ZERO),
            ready: false,
            stop_at: None,
            strayed_at: None,
            stays_out_of: None,
            applied: 0,
            skips: 0,
            catch_ups: 0,
        })
    }

    /// The committed position that it has applied.
    pub fn position(&self) -> Position {
        self.replica.position()
    }

    /// Moves to the [archive](Config::archive) of a new bundle, as soon as its call to the old one has ended.
    pub fn set_archive(&mut self, archive: Option<(Archive, Schedule)>) {
        self.exporter.successor = Some(archive);
    }

    /// What it tells an operator.
    pub fn status(&self) -> StoreStatus {
        let Progress { durable, complete, .. } = self.replica.progress();
        let usage = self.replica.engine.usage();
        let alarm = |slots: &SlotSet, what| (!slots.is_empty()).then(|| format!("the slots {slots} {what}"));
        let alarms = [
            alarm(self.replica.damaged(), "failed a checksum and are not repaired yet"),
            alarm(self.recounts.differing(), "differed between replicas when last compared"),
            alarm(&self.recounts.unexpected, "differed from their summary when last recounted"),
            self.seen.is_hung.then(|| "its disk does not answer, so it saves neither records nor marks".into()),
            self.exporter.alarm(self.replica.ledger()),
            self.refill.alarm(&self.replica),
            self.strayed_at.map(|at| {
                format!("it had reached position {at} of a history that the bank has left, and is being refilled")
            }),
            self.awaits_recovery().map(|why| format!("{why}, so it serves nothing until you run `tallow recover`")),
        ];
        StoreStatus {
            id: 0,
            generation: self.replica.generation(),
            position: self.position(),
            durable,
            complete,
            damaged: self.replica.damaged().clone(),
            undated_through: self.replica.undated_through,
            copied_bytes: self.fetcher.bytes(),
            disk_bytes: usage.disk(),
            archive: self.exporter.seen,
            alarms: alarms.into_iter().flatten().collect(),
        }
    }

    /// Why only a recovery can bring it back, if that is so.
    fn awaits_recovery(&self) -> Option<&'static str> {
        if self.replica.has_pooled() {
            Some("it has pooled records for a recovery that is not finished")
        } else {
            self.stays_out_of
                .filter(|it| *it > self.replica.generation())
                .map(|_| "it keeps records that the bank may lack")
        }
    }

    fn handle_message(&mut self, from: Peer, message: Message, cx: &mut Context) {
        let Self { replica, feed, directory, seen, .. } = self;
        if let Message::ViewReply(reply) = &message
            && (self.stays_out_of == Some(reply.lineage.generation) || reply.lineage.is_rival_of(&seen.current.lineage))
            && !replica.is_read_for(reply.lineage.generation)
        {
            cx.reply(
                from,
                Unpooled { generation: reply.lineage.generation, origins: replica.origins().copied().collect() },
            );
        }
        match message {
            Message::Read(read) => self.reads.handle(from, read, replica, cx),
            Message::Span(span) if seen.current.incarnations.admit(from.node, span.stamp.incarnation) => {
                match span.stream {
                    reread::STREAM => self.reread.handle_span(from.node, span, cx),
                    BACKFILLING_STREAM => self.backfiller.handle_span(from.node, span, cx),
                    _ => feed.handle_span(from.node, span, seen, cx),
                }
            }
            Message::Trimmed(trimmed) if seen.current.incarnations.admit(from.node, trimmed.incarnation) => {
                directory.learn(&trimmed.summary.ledger.view, cx);
                self.reread.handle_trimmed(&trimmed, cx.now);
                feed.handle_trimmed(from.node, trimmed, cx.now);
            }
            Message::ViewReply(reply) if !reply.lineage.is_rival_of(&seen.current.lineage) => {
                seen.current.lineage.merge(&reply.lineage);
                // A sequencer that has started may be calling the roll.
                if seen.current.incarnations.merge(&reply.incarnations) {
                    feed.prompt();
                }
                if !seen.current.incarnations.admit(from.node, reply.stamp.incarnation) {
                    return;
                }
                reply.view.iter().for_each(|view| directory.learn(view, cx));
                if reply.leads && reply.version == directory.view().version {
                    directory.confirm(cx);
                } else if reply.is_reliable {
                    directory.trust_addresses(cx);
                }
                feed.handle_view(from.node, &reply, replica.position(), cx.now);
            }
            Message::Introduction(_) => {
                cx.reply(from, ViewQuery { id: 0, edition: directory.view().edition(), seen: seen.seen() });
            }
            Message::Fetch(fetch) => self.serve(from, &fetch, cx),
            Message::FetchReply(reply) if self.backfiller.awaits(reply.id) => self.backfiller.handle_chunk(reply, cx),
            Message::FetchReply(reply) => self.fetcher.handle(from.node, reply, &self.config, &mut self.peers, cx),
            Message::Bookmark(bookmark) => {
                self.pulse.hear(from.node, cx.now);
                replica.keep_bookmark(from.node, bookmark);
            }
            Message::Descent(descent) => {
                let reply = replica.vouches_for(&descent).map(|is_confirmed| DescentReply { descent, is_confirmed });
                reply.into_iter().for_each(|reply| cx.reply(from, reply));
            }
            Message::DescentReply(reply) => self.rejoin.iter_mut().for_each(|it| it.handle(from.node, reply)),
            Message::Backfill(backfill) if self.obeys(backfill.generation) => self.backfill(from, backfill, cx),
            Message::Seal(seal)
                if self.obeys(seal.generation) && (seal.orphans.is_empty() || !self.replica.doubts_damage()) =>
            {
                self.backfiller.forget_spoilt(self.replica.damaged(), cx);
                self.backfiller.stop(cx);
                if seal.freezes {
                    self.leave_log(cx);
                }
                self.replica.seal(seal);
            }
            Message::Delivery(delivery) => {
                self.backfiller.handle_delivery(delivery, self.exporter.archive.as_ref(), cx)
            }
            Message::Find(find) => {
                cx.spawn(Work::Find { to: from, find, snapshot: self.replica.engine.snapshot() }.into())
            }
            Message::Count(Count { id, slots, cursor }) => {
                let (snapshot, bytes_max) = (self.replica.engine.snapshot(), 16 * self.config.chunk_bytes);
                let scan =
                    Scan { snapshot, slots, cursor: borsh::from_slice(&cursor).unwrap_or(Cursor::START), bytes_max };
                cx.spawn(Work::CountFor { to: from, id, scan }.into());
            }
            Message::StoreQuery(query) => cx.reply(from, StoreStatus { id: query.id, ..self.status() }),
            Message::Inspect(inspect) => {
                self.backfiller.forget_spoilt(self.replica.damaged(), cx);
                cx.reply(from, self.inspect(inspect));
            }
            Message::StoreStatus(status) => self.peers.handle(from.node, status, cx.now),
            Message::Recount(recount) => self.recounts.handle_query(from, recount, &self.config, &self.replica, cx),
            Message::RecountReply(reply) => self.recounts.handle_reply(from.node, reply, cx.now),
            _ => {}
        }
    }

    /// Whether an order of this recovery still counts. It may be late, or a later recovery may have overtaken it.
    fn obeys(&self, generation: Generation) -> bool {
        generation > self.replica.generation().max(self.replica.sealed()) && generation >= self.seen.current.fence
    }

    fn backfill(
        &mut self,
        command: Peer,
        Backfill { generation, merge_jobs, bequest, parties }: Backfill,
        cx: &mut Context,
    ) {
        self.directory.meet(parties, cx);
        if !merge_jobs.is_empty() {
            self.leave_log(cx);
            self.replica.expect_merge_jobs(&merge_jobs, bequest);
        }
        self.backfiller.want(generation, merge_jobs, command, cx);
    }

    /// Ends all that adds records without comparing keys, before it pools.
    fn leave_log(&mut self, cx: &mut Context) {
        if !self.replica.has_pooled() {
            self.drop_copies(cx);
            self.feed.restart();
            self.recounts.forget();
        }
    }

    fn serve(&mut self, to: Peer, fetch: &Fetch, cx: &mut Context) {
        if let Some(reply) = self.server.handle(to, fetch, self.config.fetch_bytes_max, &self.replica, cx) {
            self.send_chunk(to, reply, cx);
        }
    }

    /// A source reads its own withdrawn records as it would a peer's.
    fn send_chunk(&mut self, to: Peer, reply: FetchReply, cx: &mut Context) {
        if to.node == self.config.id { self.backfiller.handle_chunk(reply, cx) } else { cx.reply(to, reply) }
    }

    fn inspect(&mut self, Inspect { id, fence, .. }: Inspect) -> Inspected {
        if let Some(fence) = fence {
            self.seen.current.incarnations.merge(&fence.incarnations);
            self.seen.current.fence = self.seen.current.fence.max(fence.generation);
            if !self.replica.has_saved(self.replica.head()) {
                self.replica.save_soon();
            }
        }
        // A download begins once all is saved, and nothing that it adds is reported before it ends.
        let is_saved = self.replica.is_saved() || self.backfiller.is_downloading();
        let is_synced = is_saved && self.seen.is_synced() && self.feed.is_drained() && !self.replica.doubts_damage();
        let held = RecordHoldings {
            reread: self.reread.furthest(),
            taken: self.backfiller.taken.clone(),
            taken_bytes: self.backfiller.bytes,
            fence: self.seen.current.fence,
            refused: self.directory.revoked.clone(),
            ..self.replica.holdings()
        };
        Inspected { id, seen: self.seen.seen(), is_synced, holdings: Holdings::Records(Box::new(held)) }
    }

    fn handle_done(&mut self, outcome: Outcome, cx: &mut Context) -> Result<(), tallow_runs::Error> {
        let replica = &mut self.replica;
        match outcome {
            Outcome::Engine(done) => replica.engine.finish(done)?,
            Outcome::Searched(pieces) => self.reads.finish_pieces(pieces, replica, cx),
            Outcome::Cold(batches) => self.reads.finish_batches(batches, replica, cx),
            Outcome::Exported { to, id, chunk } => {
                let reply = self.server.finish(to, id, chunk, replica);
                self.send_chunk(to, reply, cx);
            }
            Outcome::Pooled { id, import, result } => self.backfiller.finish(id, import, result, cx)?,
            Outcome::Downloaded { id, result } => self.backfiller.finish_download(id, result),
            Outcome::Refilled(reading, result) => self.refill.finish(reading, result, replica, cx)?,
            Outcome::Answered { to, result: Ok(answer) } => cx.reply(to, *answer),
            Outcome::Answered { result: Err(damage), .. } => replica.engine.report_damage(damage),
            Outcome::Imported { id, import, result } => self.fetcher.finish(id, import, result, &mut self.peers, cx)?,
            Outcome::Counted { position, slots, result } => self.recounts.finish(position, slots, result, replica),
            Outcome::Archive(done) => self.exporter.finish(done, replica, cx.now),
            Outcome::Seen(result) => result.map(|()| self.seen.finish())?,
            Outcome::Deleted(result) => result?,
            Outcome::FreeSpace(bytes) => self.pulse.note_free_space(bytes),
        }
        self.replica.notice_damage();
        Ok(())
    }

    fn apply_log(&mut self, cx: &mut Context) {
        while !self.replica.engine.is_backlogged() && !self.replica.has_pooled() {
            let Some((hash, item)) = self.feed.next(&mut self.replica, cx.now) else { break };
            self.apply(hash, &item, cx);
        }
    }

    fn apply(&mut self, hash: ChainHash, item: &Item, cx: &mut Context) {
        let seconds = self.config.compare_seconds;
        let period = |replica: &Replica| replica.view().time.checked_div(seconds);
        let period_before = period(&self.replica);
        self.replica.apply(hash, item);
        match item {
            Item::Claims(records, _) => {
                self.applied += records.count() as u64;
                self.replica.save(cx.now, self.config.checkpoint_interval);
            }
            Item::Command(command) => {
                self.directory.learn(self.replica.view(), cx);
                self.keep_copies_within(&self.replica.followed().clone(), cx);
                if *command == Command::Restored {
                    // A copy that was begun before may lack the older keysets.
                    self.drop_copies(cx);
                } else if *command == Command::Audit {
                    self.recounts.mark_audit(&mut self.replica, cx.now);
                } else if period(&self.replica) != period_before {
                    self.recounts.mark_comparison(&mut self.replica);
                }
            }
            Item::Recovery(_) => self.drop_copies(cx),
            Item::Opening(_) | Item::Nothing => {}
        }
    }

    fn keep_copies_within(&mut self, slots: &SlotSet, cx: &mut Context) {
        self.fetcher.keep_within(slots, cx);
        self.reread.keep_within(slots);
    }

    /// Abandons the copies under way, in both directions, which no longer fit the entries that follow.
    fn drop_copies(&mut self, cx: &mut Context) {
        self.keep_copies_within(&SlotSet::default(), cx);
        self.backfiller.stop(cx);
        self.refill.stop(cx);
        self.server.forget_snapshot();
        self.directory.learn(self.replica.view(), cx);
    }

    /// Skips ahead if the log no longer leads on from the store. Returns the slots that it would need copies of.
    ///
    /// Skipping gives up the slots' completeness. So the store skips only once it has seen that peers or the log can make up for
    /// them, or a recovery has named it as a source. Until then its old copy may be the best that there is. And it
    /// never skips to a history that may lack any of its records.
    fn skip_if_stranded(&mut self, cx: &mut Context) -> SlotSet {
        let Some(trimmed) = self.feed.stranded(&self.replica, cx.now) else { return SlotSet::default() };
        let (Trimmed { summary, keep, orphans, .. }, to) = (trimmed, trimmed.summary.history.head());
        let needed = self.replica.intact().clone();
        let is_same_generation = to.generation() == self.replica.generation();
        if is_same_generation && self.replica.has_pooled() {
            return SlotSet::default();
        }
        if !is_same_generation && keep.is_empty() && !self.replica.is_contained_in(summary) {
            if self.stays_out_of.replace(to.generation()).is_none() {
                tracing::error!(
                    position = self.position(),
                    "keeping records that the bank may lack; run `tallow recover`"
                );
            }
            return SlotSet::default();
        }
        self.stays_out_of = None;
        let held = self.peers.held_at(to.generation(), if is_same_generation { trimmed.after_min } else { 0 });
        let has_records = !is_same_generation || self.position() > 0;
        if has_records && keep.is_empty() && !trimmed.is_whole && !needed.without(&held).is_empty() {
            return needed;
        }
        let (from, keepable) = (self.position(), needed.union(&self.replica.behind()));
        if is_same_generation && from > 0 && keep.is_empty() && !trimmed.is_whole && !keepable.is_empty() {
            match Rejoin::ask(&mut self.rejoin, summary, &self.replica, self.config.fetch_timeout, cx) {
                None => return needed,
                Some(Verdict::Descends(summary)) => {
                    tracing::warn!(from, to = to.position, "the log does not reach back; copying what was missed");
                    self.replica.resume_at(*summary);
                    self.catch_ups += 1;
                    return self.finish_skip(cx);
                }
                Some(Verdict::Unproven) => tracing::warn!(from, "no replica vouches for this store's last entry"),
            }
        }
        if self.replica.has_strayed_from(summary) && !needed.without(keep).is_empty() {
            tracing::error!(from, "the bank has left the history that this store is on; refilling from peers");
            self.strayed_at = Some(from);
        } else {
            tracing::warn!(from, to = to.position, %keep, "the log does not reach back; copying the rest from peers");
        }
        self.replica.skip_to((**summary).clone(), keep, orphans);
        if !is_same_generation {
            self.recounts.forget();
        }
        self.finish_skip(cx)
    }

    fn finish_skip(&mut self, cx: &mut Context) -> SlotSet {
        self.seen.raise_to_end_of(self.replica.history());
        self.drop_copies(cx);
        self.reported.1 = cx.now;
        self.feed.restart();
        self.skips += 1;
        SlotSet::default()
    }

    /// Drops the slots that have moved away and that a new owner holds.
    fn release_moved(&mut self, cx: &mut Context) {
        // An heir in another generation may lack this store's records.
        let is_apart = self.directory.view().generation != self.replica.generation();
        // During a restore, an heir may lack the older keysets that this store has read.
        let is_restoring = self.replica.ledger().restoring.is_some();
        if self.replica.leaving().is_empty() || self.replica.has_pooled() || is_apart || is_restoring {
            return;
        }
        let held = self.replica.leaving().intersection(&self.peers.held_by_heirs(&self.directory));
        if !held.is_empty() {
            self.replica.release(&held);
            self.keep_copies_within(&self.replica.followed().clone(), cx);
        }
    }

    /// Has slots copied again that differ from their replicas, and stops answering for them or serving them.
    fn distrust(&mut self, slots: Slots, finding: Finding, cx: &mut Context) {
        if self.replica.has_pooled() {
            return;
        }
        self.replica.distrust(slots);
        self.server.forget_snapshot();
        if finding == Finding::Outvoted {
            self.replica.engine.discard(slots);
            self.keep_copies_within(&self.replica.followed().without(&slots.into()), cx);
        }
    }

    fn tend_disk(&mut self, cx: &mut Context) {
        self.replica.save(cx.now, self.config.checkpoint_interval);
        if cx.now >= self.reported.1 || self.replica.durable() != self.reported.0 {
            let progress = self.replica.progress();
            self.reported = (progress.durable, cx.now + HEARTBEAT_PERIOD);
            self.directory.sequencers().for_each(|sequencer| cx.send(sequencer, progress.clone()));
            self.replica.partners().into_iter().for_each(|store| cx.send(store, self.replica.bookmark()));
            let rebuilt = self.ready && progress.durable > 0 && progress.complete == *self.replica.followed();
            // An accepted loss makes slots complete without replacing their records.
            let rebuilt = rebuilt && !self.replica.has_lost_slots();
            self.unswept.take_if(|_| rebuilt).into_iter().for_each(|disk| cx.spawn(Work::DiscardAside(disk).into()));
        }
        if let Some(heartbeat) = self.pulse.beat(&self.replica, self.seen.is_hung, cx) {
            self.directory.sequencers().for_each(|sequencer| cx.send(sequencer, heartbeat.clone()));
        }
        if cx.now >= self.scrub_at {
            // Turns come late, and that must not add up.
            self.scrub_at = cx.now.max(self.scrub_at + self.config.scrub_pause(self.replica.engine.usage().disk()));
            self.replica.engine.scrub();
            if !self.backfiller.is_importing() {
                self.replica.engine.recheck();
            }
        }
        self.replica.age_damage(cx.now, self.config.damage_patience);
        while let Some(task) = self.replica.engine.next_task() {
            cx.spawn(Work::Engine(task).into());
        }
    }
}

impl Machine for Store {
    type Job = Job;

    fn handle(&mut self, event: Event<Done>, cx: &mut Context) {
        match event {
            Event::Message(from, message) => self.handle_message(from, message, cx),
            Event::Unreachable(peer) => self.feed.handle_unreachable(peer.node, cx.now),
            Event::Done(Done(outcome)) => {
                if let Err(error) = self.handle_done(outcome, cx) {
                    cx.halt(Halt::Failed(format!("the store cannot write to its disk: {error}")));
                }
            }
            Event::Stop => {
                self.stop_at.get_or_insert(self.replica.head());
                self.replica.save_soon();
            }
        }
    }

    fn flush(&mut self, cx: &mut Context) -> Duration {
        if cx.halted.is_some() {
            return Duration::MAX;
        }
        self.apply_log(cx);
        let reads_at = self.reads.flush(&self.config, self.applied, &mut self.replica, cx);
        self.replica.notice_damage();
        if self.reads.take_timed_out() {
            self.feed.worry(cx.now);
        }

        self.release_moved(cx);
        let wanted = self.skip_if_stranded(cx).union(self.replica.gaps()).union(self.replica.leaving());
        self.peers.poll(self.config.id, &wanted.union(&self.replica.unrestored()), &self.directory, cx);
        if !self.replica.has_pooled() {
            self.fetcher.flush(&self.config, &mut self.replica, &mut self.peers, &self.directory, cx);
            let offered = self.peers.held_at(self.replica.generation(), 0);
            self.reread.flush(&offered, &mut self.replica, &self.directory, cx);
        } else if let Some(fetch) = self.backfiller.flush(&self.config, &mut self.replica, cx) {
            self.serve(Peer::dialled(self.config.id), &fetch, cx);
        }
        self.refill.flush(self.exporter.archive.as_ref(), (&self.config, &self.peers), &mut self.replica, cx);
        self.server.flush(cx.now);
        for (slots, finding) in self.recounts.flush(self.config.chunk_bytes, &mut self.replica, cx) {
            self.distrust(slots, finding, cx);
        }
        self.exporter.flush(&self.config, &self.replica, cx);
        self.tend_disk(cx);

        self.ready = self.feed.is_current(cx.now) && self.replica.is_whole() && self.stop_at.is_none();
        if self.stop_at.is_some_and(|mark| self.replica.has_saved(mark)) {
            cx.halt(Halt::Finished);
        }
        self.strayed_at.take_if(|_| self.replica.gaps().is_empty());
        let seen_at = self.seen.flush(self.directory.view(), cx);
        reads_at.min(seen_at).min(self.feed.flush(&self.replica, &self.seen, &self.directory, cx))
    }

    fn is_ready(&self) -> bool {
        self.ready
    }

    fn report(&self, metrics: &mut Metrics) {
        let replica = &self.replica;
        let durable = replica.durable();
        metrics.gauge("store_position", "The log position that the store has applied.", self.position() as f64);
        metrics.gauge("store_durable_position", "The position that would survive a power loss.", durable as f64);
        let awaits_recovery = f64::from(u8::from(self.awaits_recovery().is_some()));
        metrics.gauge(
            "store_awaits_recovery",
            "Whether it serves nothing until `tallow recover` has run.",
            awaits_recovery,
        );
        metrics.counter("store_records_applied", "Records taken from the log.", self.applied);
        metrics.counter("store_rebuilds", "Times that the log no longer reached back to the store.", self.skips);
        metrics.counter("store_catch_ups", "Those of them in which it kept its records.", self.catch_ups);
        for (state, slots) in [
            ("complete", replica.complete()),
            ("missing", replica.gaps()),
            ("damaged", replica.damaged()),
            ("differing", self.recounts.differing()),
        ] {
            metrics
                .gauge("store_slots", "Slots of the key space, of 65,536.", slots.count().into())
                .label("state", state);
        }
        self.feed.report(self.position(), metrics);
        self.reads.report(metrics);
        self.fetcher.report(metrics);
        self.refill.report(metrics);
        self.server.report(metrics);
        self.exporter.report(metrics);
        self.recounts.report(metrics);
        replica.engine.report(metrics);
    }
}
