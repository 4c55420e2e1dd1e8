//! The machine: sorts events to the parts, and runs them in order at the end of each turn.

use crate::archive_clock::ArchiveClock;
use crate::feed::Feed;
use crate::gathering::Gathering;
use crate::group::Group;
use crate::healer::Healer;
use crate::introductions::Introductions;
use crate::job::{Done, Finished, Job, Work};
use crate::leader::{Leader, Outbox, Table, time};
use crate::local_follower::LocalFollower;
use crate::relay::{self, Relays};
use crate::shipper::Shippers;
use crate::stall::Stall;
use crate::trim::Trimmer;
use crate::{Config, Context, Error, log, orders, voters};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tallow_archive::Archive;
use tallow_disk::Disk;
use tallow_protocol::flow::MinuteClock;
use tallow_protocol::message::archive::ArchiveReply;
use tallow_protocol::message::claim::{Claims, ReadIndex};
use tallow_protocol::message::payouts::{PayoutNumbers, PayoutsQuery, PayoutsReply};
use tallow_protocol::message::peer::LogEntry;
use tallow_protocol::message::recover::{Backfill, Delivery, FetchMergeJob, Inspect, Unpooled};
use tallow_protocol::message::sequencer_admin::{Action, Order, OrderReply, Outcome};
use tallow_protocol::message::view::{ViewQuery, ViewReply};
use tallow_protocol::{
    Command, Edition, Event, Fingerprint, Halt, Machine, Mark, Member, Message, Metrics, NodeId, Peer, Position, Role,
    Switch,
};

/// How long a stopping leader waits for its heir.
const STOP_WAIT: Duration = Duration::from_secs(1);
/// A leader hands over when its followers have synced what it is still writing this long after.
const WRITE_WAIT: Duration = Duration::from_secs(1);

/// One holder of the bank's log: a voter or a spare.
pub struct Sequencer {
    pub(crate) config: Config,
    pub(crate) group: Group,
    pub(crate) leader: Option<Leader>,
    /// For the next term that it leads.
    table: Option<Table>,
    pub(crate) outbox: Outbox,
    pub(crate) local_follower: LocalFollower,
    pub(crate) feed: Feed,
    pub(crate) trimmer: Trimmer,
    pub(crate) healer: Healer,
    pub(crate) shipper: Shippers,
    archive_clock: ArchiveClock,
    pub(crate) relays: Relays,
    /// The last poll of each signer. A new leader answers it again, which spares the signer half a round trip and a wait.
    polls: BTreeMap<NodeId, (Peer, ViewQuery)>,
    /// Every node knows the sequencers with which the bank was created, so those have none.
    introductions: Option<Introductions>,
    /// The stores that a recovery has named. They are let in while it is fenced, since its log may be too old to list them.
    backfillers: Vec<Member>,
    pub(crate) vitals: crate::health::Vitals,
    pub(crate) stall: Stall,
    gathering: Gathering,
    /// What has arrived in this turn and needs Raft's state to hold still.
    claims: Vec<(Peer, Claims)>,
    read_indexes: Vec<(Peer, ReadIndex)>,
    orders: Vec<(Peer, Order)>,
    unpooled: BTreeMap<NodeId, Unpooled>,
    inspections: Vec<(Peer, Inspect)>,
    /// Each with its id, the view that its sender has, and whether our log holds all that its sender has seen.
    view_queries: Vec<(Peer, u64, Edition, bool)>,
    /// The editions of the view and of the directory that the driver last got its addresses from.
    announced: Option<(Edition, Edition)>,
    announced_switch: Option<Switch>,
    stop_at: Option<Duration>,
}

impl Sequencer {
    /// Reads the log back, and begins to rejoin. It blocks while it reads and syncs one log file.
    ///
    /// `disk` may be empty, old or damaged: the peers then repair it. Only one process may use it at a time.
    ///
    /// `memory` must outlive the process but not the machine, and must be in no backup or image: a folder in
    /// tmpfs. It lets a restarted process rejoin while another voter is down. Without it, each start is like one after
    /// a reboot.
    pub fn open(
        config: Config,
        disk: Arc<dyn Disk>,
        memory: impl Into<Option<Arc<dyn Disk>>>,
        cx: &mut Context,
    ) -> Result<Self, Error> {
        let recovered = log::recover(&config, disk, memory.into().as_deref(), cx.uptime.boot, &mut cx.random)?;
        tracing::info!(last = recovered.log.last().position, committed = recovered.state.position(), marker = ?recovered.trust, "opened the log");
        let mut sequencer = Self {
            group: Group::new(&config, recovered, cx),
            backfillers: Vec::new(),
            introductions: config.genesis.member(config.id).is_none().then(Introductions::default),
            shipper: Shippers::new(config.archive.clone(), &config.genesis, cx.now),
            healer: Healer::new(config.heal_after),
            config,
            leader: None,
            table: None,
            outbox: Outbox::default(),
            local_follower: LocalFollower::default(),
            feed: Feed::default(),
            trimmer: Trimmer::default(),
            archive_clock: ArchiveClock::default(),
            relays: Relays::default(),
            polls: BTreeMap::new(),
            vitals: Default::default(),
            stall: Stall::default(),
            gathering: Gathering::default(),
            claims: Vec::new(),
            read_indexes: Vec::new(),
            orders: Vec::new(),
            unpooled: BTreeMap::new(),
            inspections: Vec::new(),
            view_queries: Vec::new(),
            announced: None,
            announced_switch: None,
            stop_at: None,
        };
        sequencer.announce_members(cx);
        cx.spawn(Job(Work::Table(sequencer.config.recent_bytes)));
        Ok(sequencer)
    }

    /// The last position that it knows to be committed, and the entries after that. A recovery can commit them though no
    /// message ever held them, so a checker of messages must be shown them.
    pub fn uncommitted(&self) -> (Position, Vec<LogEntry>) {
        let position = self.group.state().position();
        (position, self.group.log().entries_after(position).cloned().collect())
    }

    /// The first position whose hash it has in memory. It serves on while it reads an earlier one, which a checker must allow.
    pub fn first_hash(&self) -> Position {
        self.group.log().first_hash()
    }

    /// Moves to the archive of a new bundle, as soon as its calls to the old one have ended.
    pub fn set_archive(&mut self, archive: Option<Archive>) {
        self.shipper.set_archive(archive);
    }

    fn receive(&mut self, from: Peer, message: Message, cx: &mut Context) {
        if let Some(message) = self.gathering.offer(from, message) {
            self.handle_message(from, message, cx);
        }
    }

    fn handle_message(&mut self, from: Peer, message: Message, cx: &mut Context) {
        match message {
            Message::Raft(raft) => {
                self.relays.note_sequencer(from);
                self.group.handle_raft(from, raft, cx);
            }
            Message::Hello(hello) => self.group.handle_hello(from, *hello, cx),
            Message::Claims(claims) if self.is_ours(claims.bank, from.node) => {
                if self.is_on_our_log(&claims.marks) && !self.group.awaits_pooling() {
                    self.claims.push((from, claims));
                } else {
                    self.outbox.turn_away(from, &claims);
                }
            }
            Message::Unfollow(unfollow) => self.feed.handle_unfollow(from, unfollow),
            Message::Follow(follow) if self.is_ours(follow.bank, from.node) => {
                self.group.note_mark(&follow.seen);
                if self.group.is_fenced() || self.group.may_serve(follow.seen.generation(), cx.now) {
                    self.feed.handle_follow(from, follow, cx.now);
                }
            }
            Message::ReadIndex(read_index)
                if self.is_on_our_log(&read_index.marks) && self.accounts_for(&read_index.shown) =>
            {
                self.read_indexes.extend((!self.group.awaits_pooling()).then_some((from, read_index)));
            }
            Message::Unpooled(unpooled) => _ = self.unpooled.insert(from.node, unpooled),
            Message::ArchiveQuery(query) if self.is_on_our_log(&query.marks) => {
                if self.shipper.is_required(self.group.state()) {
                    self.shipper.handle_query(from, query.id, &self.group);
                } else if self.leader.is_some() {
                    cx.reply(from, ArchiveReply { id: query.id, stamp: self.group.stamp(), is_archived: true });
                }
            }
            Message::Progress(progress) => self.trimmer.handle_progress(from.node, progress, cx.now),
            Message::Heartbeat(heartbeat) => self.healer.hear(from.node, heartbeat, cx.now),
            Message::ViewQuery(query) => self.handle_view_query(from, query, cx),
            Message::Relay(relay) => self.relays.pass_on(from, relay, &self.group, cx),
            Message::Relayed(relayed) => {
                if let Some((signer, message)) = self.relays.open(from, relayed, &self.group) {
                    self.receive(signer, message, cx);
                }
            }
            Message::Testimony(seen) => _ = self.group.handle_seen(from.node, &seen, cx),
            Message::Backfill(Backfill { parties, .. }) => {
                let stores = parties.into_iter().filter(|party| party.role == Role::Store).collect();
                if std::mem::replace(&mut self.backfillers, stores) != self.backfillers {
                    self.announced = None;
                }
            }
            Message::FetchMergeJob(FetchMergeJob { id, merge_job, cursor }) => {
                cx.reply(from, Delivery { id, parcel: self.group.log().read_former(&merge_job, &cursor) });
            }
            Message::Seal(seal) => self.group.seal(seal),
            Message::Inspect(inspect) => self.inspections.push((from, inspect)),
            Message::PayoutsQuery(PayoutsQuery { id, days }) if self.group.leads() => {
                let (state, stamp) = (self.group.state(), self.group.stamp());
                if let Some(payouts) = PayoutNumbers::new(&state.ledger, &state.history).map(Box::new) {
                    let statements = days.map(|days| state.ledger.statements(days));
                    cx.reply(from, PayoutsReply { id, stamp, payouts, statements, deposits: (&state.ledger).into() });
                }
            }
            Message::Order(order) => self.orders.push((from, order)),
            _ => {}
        }
    }

    fn handle_view_query(&mut self, from: Peer, query: ViewQuery, cx: &mut Context) {
        self.introductions.iter_mut().for_each(|introductions| introductions.hear(from.node));
        let holds = self.group.handle_seen(from.node, &query.seen, cx);
        if self.group.may_serve(query.seen.lineage.generation, cx.now) {
            self.view_queries.push((from, query.id, query.edition, holds));
        }
        let is_signer = self.group.directory().member(from.node).is_some_and(|member| member.role == Role::Signer);
        if is_signer && !relay::is_relayed(from) {
            self.polls.insert(from.node, (from, query));
        }
    }

    /// Whether a signer has seen only entries of our log, in our generation. Positions mean nothing otherwise.
    fn is_on_our_log(&mut self, marks: &[Mark]) -> bool {
        marks.iter().fold(true, |is_on, mark| self.group.note_mark(mark) & !self.group.has_overruled(mark) & is_on)
    }

    /// Whether each of the treasury's marks of earlier generations is in our log, or was given up with an accepted loss.
    fn accounts_for(&mut self, shown: &[Mark]) -> bool {
        shown.iter().fold(true, |is_met, mark| self.group.note_earlier_mark(mark) & is_met)
    }

    fn is_ours(&mut self, bank: Fingerprint, from: NodeId) -> bool {
        let is_ours = bank == self.config.genesis.charter.bank;
        if !is_ours && self.vitals.note_stranger(from) {
            tracing::error!(%from, "ignoring a node that has another bank's secret or data");
        }
        is_ours
    }

    fn turn(&mut self, cx: &mut Context) -> Result<Duration, Error> {
        for (from, message) in self.gathering.release(self.group.may_append(), cx.now) {
            self.handle_message(from, message, cx);
        }
        let generation = self.group.generation();
        self.group.tick(cx)?;
        if self.group.generation() != generation {
            self.feed.close_all();
            self.trimmer.reset();
        }
        for (from, inspect) in std::mem::take(&mut self.inspections) {
            let answer = self.group.inspect(inspect, cx)?;
            cx.reply(from, answer);
        }
        self.shipper.check_fence(&mut self.group, cx.now);
        self.follow_leadership(cx);
        if let Some(leader) = &mut self.leader {
            self.vitals.read_indexes += leader.answer(&self.group, &mut self.outbox, cx);
            if self.stop_at.is_some() || self.group.outrun_for(cx.now) > WRITE_WAIT {
                self.group.hand_over();
            }
            self.group.yield_if_short_of_room();
        }
        for (from, Order { id, action }) in std::mem::take(&mut self.orders) {
            if let Some(outcome) = self.obey(from, id, action, cx) {
                cx.reply(from, OrderReply { id, outcome });
            }
        }
        self.lead(cx);
        self.heal(cx);
        self.announce_members(cx);
        self.group.flush(cx)?;
        self.leader.iter_mut().for_each(|leader| leader.depute(&mut self.group, cx));

        let has_more = self.feed.push(&self.group, cx)?;
        self.feed.forks.drain(..).for_each(|mark| _ = self.group.note_mark(&mark.forked()));
        let has_no_archive = !self.shipper.is_required(self.group.state());
        self.outbox.send(self.group.is_serving().then(|| self.group.stamp()), has_no_archive, cx);
        self.local_follower.answer(&mut self.group, has_no_archive, |signer| Some(self.polls.get(&signer)?.0), cx);
        self.stall.watch(&self.group, self.shipper.is_stuck(&self.group, cx.now), cx.now);
        self.answer_view_queries(cx);
        self.introductions.iter_mut().for_each(|introductions| introductions.flush(self.group.directory(), cx));
        if self.group.state().view().is_drill() && self.shipper.archive().is_some() {
            self.shipper.set_archive(None);
        }
        let ship_at = self.shipper.flush(&mut self.group, cx);
        self.archive_clock.poll(self.leader.as_ref().map(Leader::ledger), self.shipper.archive(), cx);
        self.group.start_loads(cx);
        self.trimmer.run(&self.config, self.shipper.shipped(&self.group), &mut self.group, cx);
        self.vitals.watch(&self.group, &self.archive_clock, self.outbox.objections.drain(..), cx);
        self.stop_if_done(cx);
        self.relays.wrap_replies(cx);
        Ok(if has_more { cx.now } else { self.group.deadline(cx.now).min(ship_at).min(self.gathering.due_at()) })
    }

    fn follow_leadership(&mut self, cx: &mut Context) {
        let group = &self.group;
        if let Some(leader) = self.leader.take_if(|leader| !group.leads() || leader.term != group.term()) {
            tracing::info!(term = leader.term, "no longer leading");
            leader.resign(&mut self.outbox, cx);
            cx.spawn(Job(Work::Table(self.config.recent_bytes)));
        }
        let is_ready = group.leads() && group.last().position == group.state().position();
        if self.leader.is_none() && is_ready && self.shipper.may_serve(group, cx.now) {
            tracing::info!(term = group.term(), position = group.state().position(), "leading");
            let table = self.table.take().unwrap_or_else(|| Table::new(self.config.recent_bytes));
            self.leader = Some(Leader::new(&self.config, table, group, cx));
            self.vitals.terms_led += 1;
            // The last report may rest on an empty or old log.
            self.vitals.time = time::Report::new(&self.archive_clock, group, cx);
            for (from, query) in std::mem::take(&mut self.polls).into_values() {
                let holds = query.seen.marks.iter().all(|mark| group.holds(mark));
                if holds && query.seen.lineage.generation == group.generation() {
                    self.view_queries.push((from, query.id, query.edition, holds));
                }
            }
        }
    }

    fn lead(&mut self, cx: &mut Context) {
        if self.group.state().ledger.archive.is_some() {
            // From now on only an operator sets it, even if the bank gives up its archive before its first spend.
            self.config.first_at_risk = None;
        }
        let (claims, read_indexes) = (self.claims.drain(..), self.read_indexes.drain(..));
        let (unpooled, end) = (std::mem::take(&mut self.unpooled), self.group.last().position);
        match self.leader.as_mut().filter(|_| self.group.may_append()) {
            Some(leader) => {
                leader.tick(&mut self.archive_clock, &mut self.group, cx);
                if !std::mem::replace(&mut leader.has_listed_words, true) {
                    orders::list_words(leader, &mut self.group);
                }
                if let Some(limit) = self.config.first_at_risk
                    && leader.is_bank_new()
                    && self.shipper.is_required(self.group.state())
                {
                    leader.command(Command::SetAtRisk(Some(limit)), None, &mut self.group);
                }
                if let Some(command) = self.shipper.adoption(leader.ledger(), &self.group) {
                    leader.command(command, None, &mut self.group);
                }
                for (node, held) in unpooled {
                    if !leader.has_noted_unpooled(node) && self.group.lacks_records_of(node, &held) {
                        tracing::error!(%node, "stopping payments: a member has spends that the bank lacks");
                        leader.command(Command::Unpooled(node), None, &mut self.group);
                    }
                }
                leader.claim(claims, &mut self.group, &mut self.outbox, cx.now);
                // A signer takes a claim for lost once a later read index is answered, so none may overtake one.
                leader.start_read_indexes(read_indexes, end, &mut self.group);
                voters::settle(&self.config, leader.view(), &mut self.group, cx);
            }
            None => {
                if self.group.may_append_under_hold()
                    && let Some(command) = self.shipper.adoption(&self.group.replicated().ledger, &self.group)
                {
                    self.group.append(crate::encode(&tallow_protocol::Entry::Command(command)));
                }
                claims.for_each(|(from, claims)| self.outbox.turn_away(from, &claims));
                self.local_follower.start_read_indexes(read_indexes, &mut self.group, cx);
            }
        }
    }

    fn heal(&mut self, cx: &Context) {
        let state = self.group.state();
        if self.healer.look(state.view(), state.position(), cx.now)
            && let Some(leader) = self.leader.as_mut().filter(|_| self.group.may_append())
            && !self.group.awaits_pooling()
        {
            if leader.ledger().restoring.is_some() && self.healer.is_restored(leader.view()) {
                tracing::info!("the restore is whole");
                leader.command(Command::Restored, None, &mut self.group);
            }
            for command in self.healer.next_step(leader.view()).into_iter().flatten() {
                leader.command(command, None, &mut self.group);
            }
        }
    }

    /// Returns the outcome, unless it comes later.
    fn obey(&mut self, from: Peer, id: u64, action: Action, cx: &Context) -> Option<Outcome> {
        let committed = self.group.state().position();
        Some(match (action, self.leader.as_mut().filter(|_| self.group.may_append())) {
            (Action::Status, _) => Outcome::Status(Box::new(self.status(cx.now))),
            (Action::Audit(position), _) => match self.group.state().audits.iter().find(|(at, _)| *at == position) {
                Some((_, ledger)) => Outcome::Audit(Box::new(ledger.clone())),
                None if position > committed => Outcome::Pending(format!("it is only at position {committed}")),
                None => Outcome::Refused(format!("position {position} is not a recent audit")),
            },
            (Action::Recover(install), _) => self.group.install(install),
            (Action::ConfirmDisks(incarnation), _) => {
                self.group.confirm_disks(incarnation, from.node);
                Outcome::Done
            }
            (Action::HandOver, _) if !self.group.is_elected() => Outcome::Done,
            (Action::HandOver, _) if self.group.hand_over() => Outcome::Pending("handing over".into()),
            (Action::HandOver, _) => Outcome::Pending("no other voter is in contact".into()),
            (_, None) => Outcome::NotLeader,
            (Action::ReplaceVoter { old, new }, Some(leader)) => {
                voters::replace(old, new, leader.view(), &mut self.group)
            }
            (Action::ConfirmTime(time), Some(leader)) => {
                return orders::confirm_time(time, (from, id), leader, &mut self.group, cx);
            }
            (Action::Propose { version, command }, Some(leader)) => {
                return orders::propose(command, version, None, (from, id), leader, &mut self.group, cx);
            }
            (Action::ProposeWithConsent { version, command, consent }, Some(leader)) => {
                return orders::propose(command, version, Some(consent), (from, id), leader, &mut self.group, cx);
            }
        })
    }

    fn answer_view_queries(&mut self, cx: &mut Context) {
        let leads = self.group.may_append() && !self.group.awaits_pooling();
        let (term, state) = (self.group.term(), self.group.state());
        let (stamp, time, version) = (self.group.stamp(), state.view().time, state.view().version);
        let present = (leads && !self.view_queries.is_empty()).then(|| time::present(&self.group, cx)).flatten();
        let is_crowded = self.leader.as_ref().is_some_and(Leader::is_crowded);
        for (from, id, edition, holds) in self.view_queries.drain(..) {
            let (is_reliable, incarnations) = (holds && self.group.is_serving(), self.group.incarnations().clone());
            // A store only finds nodes by it, and a newer sequencer may be calling the roll that our log does not list.
            let directory = self.group.directory();
            let is_store = directory.member(from.node).is_some_and(|member| member.role == Role::Store);
            let newest =
                if is_store && directory.edition() > state.view().edition() { directory } else { state.view() };
            let view = (newest.edition() > edition).then(|| Box::new(newest.clone()));
            cx.reply(
                from,
                ViewReply {
                    id,
                    term,
                    leads,
                    is_crowded,
                    stall: self.stall.cause(),
                    is_spare: self.group.is_spare(),
                    stamp,
                    incarnations,
                    lineage: self.group.lineage().clone(),
                    is_reliable,
                    time,
                    present,
                    minute_millis: MinuteClock::default().read(cx.now),
                    version,
                    has_lost_nothing: state.ledger.losses.is_empty(),
                    view,
                },
            );
        }
    }

    /// Gives the driver the members of our view, and those of a newer one if a peer has that, and any switch.
    fn announce_members(&mut self, cx: &mut Context) {
        if !self.group.is_fenced() && !std::mem::take(&mut self.backfillers).is_empty() {
            self.announced = None;
        }
        let (view, directory) = (self.group.state().view(), self.group.directory());
        if self.announced.replace((view.edition(), directory.edition())) != Some((view.edition(), directory.edition()))
        {
            let newer = if directory.edition() > view.edition() { &directory.members[..] } else { &[] };
            let ours = view.members.iter().filter(|member| newer.iter().all(|other| other.id != member.id));
            let listed = ours.chain(newer);
            let unlisted = self.backfillers.iter().filter(|store| listed.clone().all(|other| other.id != store.id));
            let is_empty = view.edition().max(directory.edition()) == self.config.genesis.edition();
            let contact = |id| self.config.contacts.iter().find(|contact| is_empty && contact.id == id);
            let members = listed.clone().map(|member| contact(member.id).unwrap_or(member));
            cx.members = Some(members.chain(unlisted).cloned().collect());
            let registry = &if newer.is_empty() { view } else { directory }.registry;
            (cx.access, cx.first_newcomer) = (Some(registry.access.clone()), Some(registry.first_newcomer()));
        }
        if view.controls.switch != self.announced_switch && self.group.may_switch() {
            self.announced_switch.clone_from(&view.controls.switch);
            cx.switch.clone_from(&view.controls.switch);
        }
    }

    /// A leader stays until it hears from its heir, which may need its vote.
    fn stop_if_done(&mut self, cx: &mut Context) {
        let Some(stop_at) = self.stop_at else { return };
        let is_relieved = !self.group.is_elected() && self.group.has_leader();
        if is_relieved || cx.now >= stop_at {
            cx.halt(Halt::Finished);
        }
    }
}

impl Machine for Sequencer {
    type Job = Job;

    fn handle(&mut self, event: Event<Done>, cx: &mut Context) {
        match event {
            Event::Message(from, message) => self.receive(from, message, cx),
            Event::Unreachable(peer) => self.group.handle_unreachable(peer.node, cx),
            Event::Done(Done(Finished::Write(Ok(tail)))) => {
                self.vitals.syncs += 1;
                self.vitals.sync_time += self.group.write_age(cx.now);
                self.group.handle_written(tail, cx.now);
            }
            // After a failed sync nobody can say what the disk holds, so there is no second try.
            Event::Done(Done(Finished::Write(Err(error)))) => cx.halt(Halt::Failed(error.to_string())),
            Event::Done(Done(Finished::Load(loaded))) => self.group.handle_loaded(loaded, cx),
            Event::Done(Done(Finished::Tidy(tidied))) => self.group.files().1.handle_tidied(tidied, cx),
            Event::Done(Done(Finished::Archive(done))) => self.shipper.handle_done(done, &mut self.group, cx),
            Event::Done(Done(Finished::Time(answer))) => self.archive_clock.handle_answer(answer),
            Event::Done(Done(Finished::Table(table))) => self.table = Some(table),
            Event::Stop => {
                let wait = if self.group.hand_over() { STOP_WAIT } else { Duration::ZERO };
                self.stop_at.get_or_insert(cx.now + wait);
            }
        }
    }

    fn flush(&mut self, cx: &mut Context) -> Duration {
        self.turn(cx).unwrap_or_else(|error| {
            cx.halt(Halt::Failed(error.to_string()));
            cx.now
        })
    }

    fn is_ready(&self) -> bool {
        self.group.is_ready() && self.stop_at.is_none()
    }

    fn report(&self, metrics: &mut Metrics) {
        self.add_metrics(metrics);
    }
}
