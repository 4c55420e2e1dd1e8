//! Trials that time the bank under load, in simulated time.
//!
//! Each starts a healthy bank whose zones are about 2 ms apart, does one thing to it, and holds what its clients
//! waited against a bound. The observer checks every message meanwhile, as in any run.

mod backlog;
mod clients;
mod failure;
mod lasting;
mod latency;
mod lead;
mod noise;
mod overload;
mod slow;

use crate::run::{guard, report};
use crate::world::Death;
use crate::{Breach, Distances, Report, Setup, Violation, Weather, World};
use clap::ValueEnum;
use clients::{Clients, Load};
use std::time::Duration;
use tallow_protocol::{NodeId, Role, Schedule};

const TRACE_PERIOD: Duration = millis(100);

/// What is done to a bank under load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Trial {
    /// The signers are the limit, and 3 or 10 times that is offered.
    StarvedSigners,
    /// The same with the stores.
    StarvedStores,
    /// The same with the sequencers' processors.
    StarvedSequencers,
    /// The same with the sequencers' disks.
    StarvedDisks,
    /// The same with the links between nodes.
    StarvedLinks,
    /// The leader is killed, paused, cut off or deafened, and comes back.
    FailedLeader,
    /// The same with a follower.
    FailedFollower,
    /// The same with a signer.
    FailedSigner,
    /// The same with a store.
    FailedStore,
    /// The same with a whole zone.
    FailedZone,
    /// A follower is paused, and must catch up over a narrow link that loses and reorders messages.
    CatchUp,
    /// All that the leader sends is 60 ms late.
    DistantLeader,
    /// A sequencer, signer or store runs a tenth of the time.
    ThrottledNode,
    /// Syncs take 100 ms on two sequencers.
    SlowSyncs,
    /// Syncs take up to a second, on two sequencers, on all three or on every node.
    LongSyncs,
    /// A full load comes at once to one idle gateway, whose signers may all be far away.
    ColdGateway,
    /// With zones up to 100 ms apart, the leader or its zone is killed, paused or cut off.
    LostLead,
    /// At the same distances, the leader is cut off from signers, stores or sequencers alone.
    PartedLeader,
    /// At the same distances, each zone in turn is stopped and started again.
    RollingRestart,
    /// The leader is frozen for 25 to 50% of the time, for 2 to 50 ms at once. Only its test runs it.
    #[value(hide = true)]
    NoisyLeader,
    /// Every sequencer is frozen like that, for 2 to 25% of the time. Only its test runs it.
    #[value(hide = true)]
    NoisySequencers,
    /// Every store is frozen like that, for 10 or 25% of the time. Only its test runs it.
    #[value(hide = true)]
    NoisyStores,
    /// As `StarvedSequencers`, but four times as slow. It misses its bounds (load-2), so only its marked test runs it.
    #[value(hide = true)]
    CrawlingSequencers,
    /// The leader's zone fails while the sequencers have little time to spare. Under one seed in 100 misses (load-6).
    #[value(hide = true)]
    FailedZoneNearPeak,
    /// The same with almost none to spare. Every second seed misses (load-6), so only its marked test runs it.
    #[value(hide = true)]
    FailedZoneAtPeak,
    /// At 80% of what the signers can do, the leader's zone is cut off, and returns with all that its clients sent meanwhile.
    #[value(hide = true)]
    ReturnNearPeak,
    /// Most of what the signers can do is offered, and most of that at one gateway. Only its test runs it.
    #[value(hide = true)]
    UnequalGateways,
    /// Twice what the signers can do is offered, and syncs take up to a second. Only its test runs it.
    #[value(hide = true)]
    OverloadOnLongSyncs,
    /// Signers, stores or sequencers are starved, and the overload comes in batches. Only its test runs it.
    #[value(hide = true)]
    OverloadInBatches,
    /// One part is starved, and 3 or 10 times its limit is offered for a minute. 30 seeds cover every case.
    #[value(hide = true)]
    LastingOverload,
    /// Gateways and signers share cores, which are slow for a few seconds. Clients send again at each 503. 6 seeds cover every case.
    #[value(hide = true)]
    RudeClients,
    /// The bank becomes slower for good, and an overload or an outage leaves a backlog. 16 seeds cover every case.
    #[value(hide = true)]
    SlowerForGood,
    /// A gateway has a trickle of payments, and then a burst. Only its test runs it.
    #[value(hide = true)]
    TrickleThenBurst,
}

impl Trial {
    /// Those that run unless others are named.
    pub fn usual() -> Vec<Self> {
        let is_listed = |trial: &Self| trial.to_possible_value().is_some_and(|value| !value.is_hide_set());
        Self::value_variants().iter().copied().filter(is_listed).collect()
    }

    /// Runs it. The seed decides the details that it leaves open.
    pub fn run(self, seed: u64) -> Report {
        let mut world = World::new(Setup { distances: self.distances(seed), ..setup(seed) });
        let clients = Clients::new(&mut world);
        let mut bench = Bench { clients, world, figures: format!("{self:?}"), traced_at: Duration::ZERO };
        let violation = guard(|| {
            bench.start()?;
            let timed = self.play(seed, &mut bench);
            // A wrong answer is the more useful finding, if there was one.
            if timed.as_ref().err().is_none_or(|missed| missed.breach == Breach::Slow) {
                bench.finish()?;
            }
            timed
        });
        Report { faults: 1, figures: Some(bench.figures), ..report(bench.world, violation) }
    }

    fn distances(self, seed: u64) -> Distances {
        let is_spread = matches!(self, Self::LostLead | Self::PartedLeader | Self::RollingRestart);
        if is_spread { Distances::draw(&mut fastrand::Rng::with_seed(seed)) } else { Distances::default() }
    }

    fn play(self, seed: u64, bench: &mut Bench) -> Result<(), Violation> {
        use Trial::*;
        match self {
            StarvedSigners | StarvedStores | StarvedSequencers | StarvedDisks | StarvedLinks | CrawlingSequencers => {
                overload::play(self, bench)
            }
            FailedLeader | FailedFollower | FailedSigner | FailedStore | FailedZone => failure::play(self, bench),
            FailedZoneNearPeak => failure::near_peak(1000..1100, bench),
            FailedZoneAtPeak => failure::near_peak(1250..1350, bench),
            ReturnNearPeak => failure::return_near_peak(bench),
            UnequalGateways => overload::unequal_gateways(bench),
            OverloadOnLongSyncs => overload::on_long_syncs(bench),
            OverloadInBatches => overload::in_batches(bench),
            LastingOverload => lasting::for_a_minute(seed, bench),
            RudeClients => lasting::rude_clients(seed, bench),
            SlowerForGood => backlog::slower_for_good(seed, bench),
            TrickleThenBurst => backlog::trickle_then_burst(bench),
            LostLead => lead::lose(bench),
            PartedLeader => lead::part(bench),
            RollingRestart => lead::roll(bench),
            CatchUp => failure::catch_up(bench),
            DistantLeader | ThrottledNode => slow::slow_node(self, bench),
            NoisyLeader => noise::noisy_leader(bench),
            NoisySequencers => noise::noisy_sequencers(bench),
            NoisyStores => noise::noisy_stores(bench),
            SlowSyncs => slow::slow_syncs(bench),
            LongSyncs => latency::long_syncs(bench),
            ColdGateway => latency::cold_gateway(bench),
        }
    }
}

fn setup(seed: u64) -> Setup {
    let drawn = Setup::new(seed);
    let weather = Weather { latency_max: millis(2), ..drawn.inside.calm() };
    Setup {
        schedule: Schedule::default(),
        fee_ppk: 0,
        inside: weather,
        outside: weather,
        hint_percent: 100,
        job_time_max: millis(2),
        slowness: 1,
        turn_delay_max: Duration::from_micros(100),
        is_timed: true,
        has_time_server: false,
        genesis_error: 0,
        disaster: None,
        ..drawn
    }
}

const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A bank, its clients, and what has been measured so far.
struct Bench {
    world: World,
    clients: Clients,
    figures: String,
    traced_at: Duration,
}

impl Bench {
    /// Waits until the new bank clears payments at every gateway.
    fn start(&mut self) -> Result<(), Violation> {
        self.pass(millis(1500))?;
        self.clients.start(&mut self.world);
        self.pass(millis(500)).map(drop)
    }

    fn finish(&mut self) -> Result<(), Violation> {
        self.clients.load = Load::default();
        let rest = self.pass(millis(2000))?;
        self.clients.check_saved(rest.start, &self.world)
    }

    /// Lets time pass, and returns the span.
    fn pass(&mut self, time: Duration) -> Result<std::ops::Range<Duration>, Violation> {
        let span = self.world.now()..self.world.now() + time;
        self.world.wake_after(time, clients::NOTHING);
        while self.world.now() < span.end {
            if let Some(event) = self.world.step() {
                self.clients.handle(event, &mut self.world)?;
            }
            if self.world.now() >= self.traced_at + TRACE_PERIOD {
                self.trace();
            }
            self.world.violation.take().map_or(Ok(()), Err)?;
            self.world.observer.tree.check_single_history()?;
        }
        Ok(span)
    }

    /// Logs the rate, and for each gateway its queue, the operations that it holds and its room at the nearest signer.
    fn trace(&mut self) {
        let span = std::mem::replace(&mut self.traced_at, self.world.now())..self.world.now();
        let figures = |id| {
            let names = ["gateway_queued_work", "gateway_held", "gateway_window_work"];
            names.map(|name| self.world.figure(id, name).unwrap_or_default() as u64)
        };
        let gateways = || Vec::from_iter(self.world.gateways().into_iter().map(figures));
        tracing::info!("at {:.1?}: {}/s, gateways {:?}", span.end, self.clients.rate(&span), gateways());
    }

    fn note(&mut self, what: impl std::fmt::Display) {
        tracing::info!("at {:?}: {what}", self.world.now());
        self.figures += &format!("; {what}");
    }

    fn leader(&self) -> NodeId {
        self.world.observer.leader().expect("payments have cleared")
    }

    /// A node with this role that does not lead.
    fn any(&mut self, role: Role) -> NodeId {
        let leader = self.leader();
        let others = self.world.ids(|member| member.role == role && member.id != leader);
        self.world.random.choice(others).expect("a bank has each role in each zone")
    }

    fn zone_of(&self, id: NodeId) -> Vec<NodeId> {
        self.world.ids(|member| member.zone == self.world.nodes[&id].member.zone)
    }

    /// Ends the nodes' processes, and keeps them down until they are revived.
    fn kill(&mut self, ids: &[NodeId]) {
        for &id in ids {
            self.world.end(id, Death::Kill);
            self.world.node(id).down_until = Duration::MAX;
        }
    }
}
