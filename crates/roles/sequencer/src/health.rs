//! What a sequencer says about itself: its status, alarms and metrics.

use crate::archive_clock::ArchiveClock;
use crate::books_alarm::{self, BooksAlarm};
use crate::group::{Group, Obstacle, Standing, Stoppage, membership};
use crate::leader::time;
use crate::{Context, Sequencer};
use std::time::Duration;
use tallow_protocol::message::sequencer_admin::{self, Replica, Status};
use tallow_protocol::{HoldId, LastSeen, Ledger, Metrics, NodeId, Objection, Payouts, Stoppage as Cause};

const WATCH_PERIOD: Duration = Duration::from_secs(1);

/// Counters, and facts that are kept only to be reported.
#[derive(Debug, Default)]
pub(crate) struct Vitals {
    pub read_indexes: u64,
    pub terms_led: u64,
    pub syncs: u64,
    pub sync_time: Duration,
    pub time: time::Report,
    /// A node that has another bank's secret or data, and about when it was last heard.
    stranger: Option<(NodeId, Duration)>,
    books: BooksAlarm,
    /// The hold under which it last turned a mint away.
    met_hold: Option<HoldId>,
    is_disk_stuck: bool,
    watch_at: Duration,
}

impl Vitals {
    /// Says whether the stranger is another than the last.
    pub fn note_stranger(&mut self, node: NodeId) -> bool {
        self.stranger.replace((node, self.watch_at)).is_none_or(|(last, _)| last != node)
    }

    pub fn watch(
        &mut self,
        group: &Group,
        clock: &ArchiveClock,
        objections: impl Iterator<Item = (NodeId, Objection)>,
        cx: &Context,
    ) {
        self.books.allow(group.state().ledger.losses_accepted());
        for (signer, objection) in objections {
            if objection == Objection::MintsHeld {
                self.met_hold = group.state().ledger.mint_hold;
            }
            if self.books.note(objection, group.state().view(), cx.now) {
                tracing::error!(%signer, %objection, "the books do not allow a claim");
            }
        }
        if cx.now >= self.watch_at {
            self.watch_at = cx.now + WATCH_PERIOD;
            self.books.expire(cx.now);
            self.stranger.take_if(|(_, at)| cx.now >= *at + books_alarm::MEMORY);
            self.time = time::Report::new(clock, group, cx);
        }
        self.is_disk_stuck = group.is_disk_stuck(cx.now);
    }
}

/// Why a bank whose log ends in this ledger is held, in words for an operator.
fn describe_hold(ledger: &Ledger) -> String {
    format!(
        "no sequencer that answers has run, or kept its marker, since the newest entry, of {}. The disks may be \
         backups, so no payment clears until you run `tallow recover`",
        ledger.describe_written_at()
    )
}

impl Sequencer {
    /// How it is. `now` is [`Context::now`](tallow_protocol::Context::now).
    pub fn status(&self, now: Duration) -> Status {
        let (group, state) = (&self.group, self.group.state());
        let voters = membership::voters(&state.membership);
        let standing = match group.standing() {
            Standing::Waiting(Obstacle::Silent(nodes) | Obstacle::Damaged(nodes)) => {
                sequencer_admin::Standing::Rejoining(nodes.clone())
            }
            Standing::Waiting(_) | Standing::Fenced => sequencer_admin::Standing::Rejoining(Vec::new()),
            Standing::Learner if group.is_spare() => sequencer_admin::Standing::Spare,
            Standing::CatchingUp(_) | Standing::Forked | Standing::Learner => sequencer_admin::Standing::CatchingUp,
            Standing::Leader => sequencer_admin::Standing::Leader,
            Standing::Follower => sequencer_admin::Standing::Follower,
        };
        let replica = |node| Replica { node, voter: voters.contains(&node), matched: group.matched(node) };
        Status {
            standing,
            needs_leader: group.needs_leader(),
            term: group.term(),
            leader: group.leader().filter(|_| group.has_leader()),
            trimmed: group.log().trimmed(),
            committed: state.position(),
            mark: group.is_serving().then(|| LastSeen { mark: state.mark(), lineage: group.lineage().clone() }),
            last: group.last().position,
            stoppage: self.stoppage(),
            stall: self.stall.cause(),
            held: group.held(),
            unheard: group.unheard_voters(now),
            log_bytes: group.log().bytes(),
            replicas: group.replicas().into_iter().map(replica).collect(),
            stores: self.trimmer.stores(now),
            healing: self.healer.report(state.view()),
            ledger: state.ledger.clone(),
            last_audit: state.audits.back().map_or(0, |(position, _)| *position),
            has_refused_overdraft: matches!(self.vitals.books.objection(&state.ledger), Some(Objection::Overdraft(_))),
            archive: self.shipper.status(group),
            alarms: self.alarms().into_iter().filter_map(|(_, text)| text).collect(),
        }
    }

    /// The [`Stoppage`], in words for an operator.
    fn stoppage(&self) -> Option<String> {
        Some(match self.group.stoppage()? {
            Stoppage::Unpooled => {
                "it keeps spends that the bank may lack, and stays out until you run `tallow recover`".into()
            }
            Stoppage::Recovering => "a recovery has begun and is not finished".into(),
            Stoppage::HistoryLost(mark) => {
                format!("history lost: position {} was committed, and no log in reach holds it", mark.position)
            }
            Stoppage::Damaged(nodes) => {
                format!("history lost: {} have all lost entries, so spends may be missing", self.names(nodes))
            }
            Stoppage::Silent(nodes) => {
                format!("its disk may be old, so it is waiting to hear from {}", self.names(nodes))
            }
            Stoppage::Forked(peer) => format!("its log has forked from that of {}", self.names(&[peer])),
        })
    }

    fn disk_trouble(&self) -> Option<String> {
        if self.vitals.is_disk_stuck {
            return Some("its disk hangs, so it takes no part in the log until its write ends".into());
        }
        if self.group.is_short_of_room(self.group.id()) {
            return Some(
                "its disk is nearly full, with log that stores in two zones have yet to save or with other files"
                    .into(),
            );
        }
        self.group.tidying_failure().map(|error| format!("it cannot prepare or delete a log file: {error}"))
    }

    fn names(&self, nodes: &[NodeId]) -> String {
        let member = |&node| self.group.directory().member(node).ok_or(node);
        let name = |node| member(node).map_or_else(|node| format!("node {node}"), |member| member.name.clone());
        nodes.iter().map(name).collect::<Vec<_>>().join(", ")
    }

    /// Every alarm by name, with what to tell an operator if it is raised.
    fn alarms(&self) -> [(&'static str, Option<String>); 16] {
        let (group, log, vitals) = (&self.group, self.group.log(), &self.vitals);
        let is_superseded = group.standing() == Standing::Waiting(&Obstacle::Superseded);
        let copy = is_superseded.then(|| "another process has started as this node; stop one of them".into());
        let rival = Some(group.rivals()).filter(|nodes| !nodes.is_empty()).map(|nodes| {
            let names = self.names(&nodes);
            format!("a history that no recovery has settled with its own is held by {names}; run `tallow recover`")
        });
        let unpooled = group.awaits_pooling().then(|| {
            let names = self.names(&Vec::from_iter(group.state().ledger.unpooled.iter().copied()));
            format!("no payment clears until the spends on {names} are pooled; run `tallow recover`")
        });
        let repair = group.is_damaged().then(|| "its log is empty, old or damaged, and is not repaired yet".into());
        let history = log.unreadable().next().map(|file| format!("the old log file {file} is damaged or unreadable"));
        let is_over_budget = log.bytes() > self.config.budget_bytes.saturating_add(2 * self.config.segment_bytes);
        let budget = is_over_budget.then(|| "the log is over its budget: some range is not saved in two zones".into());
        let objection = vitals.books.objection(&group.state().ledger);
        let is_backed_up = group.state().ledger.payouts.owed_count() >= Payouts::BACKLOG;
        let payouts = is_backed_up.then(|| "many payouts await acknowledgement; is the core system running?".into());
        let is_mint_waiting = group.state().ledger.mint_hold.is_some_and(|it| Some(it) == vitals.met_hold);
        let mints = is_mint_waiting.then(|| {
            "a mint was turned away; run `tallow resume-mints` once the core system has repeated its cancellations"
                .into()
        });
        // Without a leader, or while it catches up, its log time is old whatever the clocks say.
        let is_current = group.has_leader() && matches!(group.standing(), Standing::Leader | Standing::Follower);
        [
            ("rejoin", self.stoppage()),
            ("outage", group.is_held().then(|| describe_hold(&group.state().ledger))),
            ("rival", [rival, unpooled].into_iter().flatten().reduce(|one, other| format!("{one}; {other}"))),
            ("copy", copy),
            ("repair", repair),
            ("history", history),
            ("budget", budget),
            ("archive", self.shipper.alarm(group)),
            ("disk", self.disk_trouble()),
            ("books", objection.map(|objection| format!("a claim was turned away because {objection}"))),
            ("payouts", payouts),
            ("mints", mints),
            ("stranger", vitals.stranger.map(|(node, _)| format!("node {node} has another bank's secret or data"))),
            ("clock", vitals.time.clock.clone()),
            ("log_time", vitals.time.log_time.clone().filter(|_| is_current)),
            ("time_in_doubt", vitals.time.time_in_doubt.clone().filter(|_| is_current)),
        ]
    }

    pub(crate) fn add_metrics(&self, metrics: &mut Metrics) {
        let (group, state, vitals) = (&self.group, self.group.state(), &self.vitals);
        let gauges = [
            ("sequencer_leads", "Whether this sequencer leads.", group.leads().into()),
            ("sequencer_has_leader", "Whether it leads or hears from a leader.", group.has_leader().into()),
            ("sequencer_generation", "The generation that it has entered.", group.generation().number.into()),
            ("sequencer_voters", "Sequencers that vote.", state.membership.voters.len() as u64),
            ("sequencer_votes", "Whether it is one of them.", state.membership.voters.contains(&group.id()).into()),
            ("sequencer_term", "Its Raft term.", group.term()),
            ("sequencer_committed_position", "The committed position that it has applied.", state.position()),
            ("sequencer_last_position", "The end of its log.", group.last().position),
            ("sequencer_trimmed_position", "The position up to which its log is trimmed.", group.log().trimmed()),
            ("sequencer_log_bytes", "The size of its log files.", group.log().bytes()),
            ("sequencer_log_time_seconds", "Log time, since 1970.", state.view().time),
            ("sequencer_feed_streams", "Streams that stores have open.", self.feed.stream_count() as u64),
        ];
        for (name, help, value) in gauges {
            metrics.gauge(name, help, value as f64);
        }
        let help =
            "The length of an outage on which the voters agree, until an operator or an independent clock confirms it.";
        let unconfirmed = if group.leads() { vitals.time.unconfirmed_seconds } else { 0 };
        metrics.gauge("sequencer_unconfirmed_outage_seconds", help, unconfirmed as f64);
        let help = "How long a leader may be silent before this sequencer stands.";
        metrics.gauge("sequencer_election_timeout_seconds", help, group.election_timeout().as_secs_f64());
        for cause in [Cause::Archive, Cause::NoCommits, Cause::FullDisks] {
            let (help, holds) =
                ("Whether it is elected, and this cause stops its commits.", self.stall.cause() == Some(cause));
            metrics.gauge("sequencer_stalled", help, holds.into()).label("cause", cause.label());
        }
        let help = "Whether every payment waits for the archive, since `at_risk` is 0.";
        metrics.gauge("sequencer_archives_first", help, (state.ledger.at_risk == Some(0)).into());
        let counters = [
            ("sequencer_terms_led", "Terms in which it has led.", vitals.terms_led),
            ("sequencer_barriers", "Read indexes answered.", vitals.read_indexes),
            ("sequencer_relayed_messages", "Messages passed on between signers and the leader.", self.relays.passed),
            (
                "sequencer_deputy_claims",
                "Claims answered as a local follower, for a distant leader.",
                self.local_follower.claims,
            ),
            ("sequencer_syncs", "Synced writes to the log.", vitals.syncs),
            ("sequencer_feed_records", "Records sent to stores.", self.feed.records_sent),
        ];
        for (name, help, value) in counters {
            metrics.counter(name, help, value);
        }
        metrics.seconds("sequencer_sync_seconds", "Time spent waiting for synced writes.", vitals.sync_time);
        for (verdict, &count) in &self.outbox.counts {
            metrics.counter("sequencer_claims", "Claims, by verdict.", count).label("verdict", verdict);
        }
        for node in group.replicas() {
            if let Some(matched) = group.matched(node) {
                let lag = group.last().position.saturating_sub(matched) as f64;
                metrics
                    .gauge("sequencer_replica_lag", "Entries that a replica has not synced.", lag)
                    .label("replica", node);
            }
        }
        if group.is_serving() {
            state.ledger.report(metrics);
        }
        if group.leads() {
            self.healer.add_metrics(state.view(), metrics);
        }
        self.shipper.report(group, metrics);
        for (name, text) in self.alarms() {
            metrics.gauge("sequencer_alarm", "Whether an alarm is raised.", text.is_some().into()).label("alarm", name);
        }
    }
}
