//! The shape of one simulated bank.
//!
//! Each seed draws its own sizes, speeds and mix of faults ("swarm testing"). A fault that is always on hides the
//! bugs that need a quiet stretch, and buffers of production size never fill in a run this short.

use crate::distances::zone_index;
use crate::{Dice, Disaster, Distances};
use fastrand::Rng;
use std::time::Duration;
use tallow_cashu::Hex;
use tallow_curve::schnorr::SecretKey;
use tallow_protocol::{Member, NodeId, Role, Schedule, View, fixture};
use tallow_signer::{Secrets, seed_fingerprint};

/// How far a healthy machine's wall clock may be from the truth.
pub(crate) const SKEW_MAX: Duration = Duration::from_millis(200);

/// How many runs have a disaster.
const DISASTER_PERCENT: u8 = 40;

/// Everything about a run that is fixed before it starts. A scenario may change any field.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Decides everything else that happens.
    pub seed: u64,
    /// The life of an epoch.
    pub schedule: Schedule,
    /// The fee for each input, in thousandths.
    pub fee_ppk: u64,
    /// Whether the operator leaves the schedule alone, and sets no fee above that first one.
    pub has_gentle_terms: bool,
    /// How many stores each zone starts with.
    pub stores_per_zone: u16,
    /// How many more it has, which start with no range.
    pub spare_stores: u32,
    /// How long a store is silent before the bank heals its loss, if that is short enough to happen in a run.
    pub heal_after: Option<Duration>,
    /// How many spare sequencers each zone starts with.
    pub spares: [usize; 3],
    /// Whether the leader cannot reach one zone's sequencers for some seconds, just before its own zone is lost.
    pub has_bad_link: bool,
    /// The links between nodes while faults are on.
    pub inside: Weather,
    /// How far apart the zones are. Clients are near every gateway.
    pub distances: Distances,
    /// What is added to every sync in each zone, for the whole run.
    pub sync_delays: [Duration; 3],
    /// Whether the faults include cuts between two roles, and syncs of up to a second.
    pub has_partial_faults: bool,
    /// The links between clients and gateways while faults are on.
    pub outside: Weather,
    /// How often a node is told that a connection has broken.
    pub hint_percent: u8,
    /// The longest that a healthy machine takes over a job that has no cost by its size, such as a sync.
    pub job_time_max: Duration,
    /// How many times slower than an ordinary one each machine and link is, at work that has a size.
    pub slowness: u32,
    /// The longest that an event waits for its turn. Longer waits make larger batches.
    pub turn_delay_max: Duration,
    /// How long faults go on, at least.
    pub faults_for: Duration,
    /// The longest calm between two faults.
    pub fault_gap_max: Duration,
    /// The longest that one fault lasts.
    pub fault_time_max: Duration,
    /// Whether nodes get tiny buffers and budgets.
    pub cramped: bool,
    /// Whether the run measures time, so that nodes get their usual settings in place of random ones.
    pub is_timed: bool,
    /// Whether the sequencers share a time server, which may set their wall clocks wrong together.
    pub has_time_server: bool,
    /// How many seconds the clock of the computer that creates the bank is ahead.
    pub genesis_error: i64,
    /// Whether the bank has an archive, whose bucket has faults too.
    pub has_archive: bool,
    /// Whether operators set `at_risk`, and change it now and then. The bank must have an archive.
    pub limits_risk: bool,
    /// Whether a restore leaves the older keysets for later.
    pub newest_first: bool,
    /// The one fault of the run that is worse than Raft survives.
    pub disaster: Option<Disaster>,
}

/// What a link does to messages.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Weather {
    /// How many are lost.
    pub loss_percent: u8,
    /// How many arrive twice.
    pub duplicate_percent: u8,
    /// How many are held back while later ones pass.
    pub straggler_percent: u8,
    /// The longest that a straggler is held.
    pub straggle_max: Duration,
    /// The longest that any other takes.
    pub latency_max: Duration,
}

impl Weather {
    /// Draws weather with at most this share of each mishap.
    pub fn draw(random: &mut Rng, percent_max: u8) -> Self {
        let mut share = || if random.bool() { random.u8(..=percent_max) } else { 0 };
        Self {
            loss_percent: share(),
            duplicate_percent: share(),
            straggler_percent: share(),
            straggle_max: random.millis(5, 3000),
            latency_max: random.millis(1, 12),
        }
    }

    /// The same link without mishaps.
    pub fn calm(self) -> Self {
        Self { loss_percent: 0, duplicate_percent: 0, straggler_percent: 0, ..self }
    }

    /// How long each copy of one message takes, and whether it is a straggler. A lost message has no copy.
    pub fn fate(&self, random: &mut Rng) -> impl Iterator<Item = (Duration, bool)> + use<> {
        let copies = [!random.percent(self.loss_percent), random.percent(self.duplicate_percent)];
        let delay = |sent: bool| {
            sent.then(|| match random.percent(self.straggler_percent) {
                true => (random.span(self.latency_max, self.straggle_max), true),
                false => (random.span(self.latency_max / 8, self.latency_max), false),
            })
        };
        copies.map(delay).into_iter().flatten()
    }
}

impl Setup {
    /// The setup of a seed.
    pub fn new(seed: u64) -> Self {
        let random = &mut Rng::with_seed(seed);
        let schedule = match random.u8(..5) {
            0 | 1 => Schedule::default(),
            2 => Schedule { active: random.u64(2..=4), spendable: 60, retry_window: 60 },
            _ => Schedule { active: random.u64(2..=3), spendable: random.u64(1..=3), retry_window: random.u64(1..=3) },
        };
        Self {
            schedule,
            fee_ppk: random.pick(&[0, 0, 0, 100, 1000]),
            has_gentle_terms: false,
            stores_per_zone: random.pick(&[1, 1, 2]),
            spares: [0; 3],
            has_bad_link: false,
            inside: Weather::draw(random, 6),
            outside: Weather::draw(random, 20),
            hint_percent: random.pick(&[0, 50, 100, 100]),
            job_time_max: random.millis(1, 16),
            turn_delay_max: random.millis(0, 4),
            faults_for: Duration::from_millis(random.u64(5000..10_000)),
            fault_gap_max: random.millis(200, 2500),
            fault_time_max: random.millis(500, 4000),
            cramped: random.percent(75),
            is_timed: false,
            seed: random.u64(..),
            has_time_server: random.percent(15),
            genesis_error: if random.percent(5) { random.pick(&[8 * 3600, 20, -5]) } else { 0 },
            disaster: random.choice(Disaster::drawn()).copied().filter(|_| random.percent(DISASTER_PERCENT)),
            slowness: random.pick(&[1, 1, 4, 16]),
            distances: Distances::default(),
            sync_delays: Default::default(),
            spare_stores: 0,
            heal_after: None,
            has_partial_faults: false,
            has_archive: false,
            limits_risk: false,
            newest_first: false,
        }
    }

    /// The same bank with zones that are far apart, slow disks or both, and with faults that part two roles.
    pub fn spread(self) -> Self {
        let random = &mut Rng::with_seed(!self.seed);
        let (is_far, is_slow) = random.pick(&[(true, false), (true, false), (true, true), (false, true)]);
        let distances = if is_far { Distances::draw(random) } else { Distances::default() };
        let sync_delays = [(); 3].map(|()| random.millis(1, 100) * u32::from(is_slow && random.percent(70)));
        Self { distances, sync_delays, has_partial_faults: true, ..self }
    }

    /// The same bank with stores to spare, and with faults that last long enough for it to heal them.
    pub fn healing(self) -> Self {
        let random = &mut Rng::with_seed(self.seed.rotate_left(32));
        Self {
            spare_stores: random.u32(u32::from(self.stores_per_zone == 1)..=2),
            heal_after: Some(random.millis(200, 1500)),
            faults_for: self.faults_for * 2,
            ..self
        }
    }

    /// The same bank with spare sequencers: most often one in each zone.
    pub fn with_spares(self) -> Self {
        let choices = [[1, 1, 1], [1, 1, 1], [1, 1, 1], [1, 1, 1], [2, 1, 1], [1, 1, 0]];
        let mut random = Rng::with_seed(self.seed.rotate_left(16));
        Self { spares: random.pick(&choices), has_bad_link: random.percent(25), ..self }
    }

    pub(crate) fn has_spares(&self) -> bool {
        self.spares != [0; 3]
    }

    /// The same bank with an archive and `at_risk`, and no disaster.
    pub fn with_risk_limited(self) -> Self {
        Self { limits_risk: true, ..self.archived() }
    }

    /// The same bank with keysets that retire before it loses its region, and a restore that leaves those for later.
    pub fn restored_newest_first(self) -> Self {
        let schedule = Schedule { active: 1, ..self.schedule };
        Self { schedule, newest_first: true, disaster: Some(Disaster::RegionLost), ..self.archived() }
    }

    /// The same bank with an archive, and no disaster.
    pub fn archived(self) -> Self {
        Self { has_archive: true, disaster: None, ..self }
    }

    /// The bank as it is created: three zones, each with every role.
    pub(crate) fn genesis(&self) -> View {
        let View { mut charter, mut terms, mut members, placement, .. } = fixture::view(self.stores_per_zone);
        let stores = members.iter().filter(|it| it.role == Role::Store).take(3).cloned().collect::<Vec<_>>();
        for like in stores.iter().cycle().take(3 * self.spare_stores as usize) {
            let id = NodeId(members.len() as u32 + 1);
            let name = format!("spare-store-{id}");
            members.push(Member { id, address: format!("{name}.invalid:1"), name, ..like.clone() });
        }
        fixture::add_spares(&mut members, self.spares);
        let secrets = self.secrets(1);
        (charter.bank, charter.receipt_key) = (secrets.bank(), secrets.receipt_key());
        (terms.schedule, terms.fee_ppk) = (self.schedule, self.fee_ppk);
        let time = crate::world::true_wall_clock(Duration::ZERO).as_secs().saturating_add_signed(self.genesis_error);
        let treasury = Hex(self.treasury_key(0).public());
        View::genesis(charter, terms, seed_fingerprint(&self.coin_seed(0)), treasury, members, placement, time)
    }

    pub(crate) fn sync_delay(&self, zone: &str) -> Duration {
        self.sync_delays[zone_index(zone)]
    }

    /// How far log time may be ahead of the truth. Once most wall clocks can be wrong only the anchors limit it, and an
    /// anchor is off by as long as the hello from which it was made took to arrive.
    pub(crate) fn time_error_max(&self) -> Duration {
        if self.has_time_server { Duration::from_secs(8) } else { SKEW_MAX }
    }

    /// How many seconds ahead the archive's server is, if its clock is independent. It is never ahead with the bank's time server.
    pub(crate) fn archive_clock_error(&self) -> Option<i64> {
        let errors = [None, Some(0), Some(0), Some(0), Some(-30), Some(-8 * 3600), Some(30), Some(8 * 3600)];
        Rng::with_seed(self.seed).pick(&errors).map(|error| if self.has_time_server { error.min(0) } else { error })
    }

    /// What a signer holds once it has been given the first `seeds` seeds.
    pub(crate) fn secrets(&self, seeds: u64) -> Secrets {
        Secrets::new(self.secret(1, 0), self.secret(2, 0), (0..seeds).map(|index| self.coin_seed(index)).collect())
    }

    pub(crate) fn coin_seed(&self, index: u64) -> [u8; 32] {
        self.secret(3, index)
    }

    pub(crate) fn treasury_key(&self, index: u64) -> SecretKey {
        SecretKey::new(&self.secret(4, index)).expect("uniform bytes are a scalar")
    }

    fn secret(&self, purpose: u64, index: u64) -> [u8; 32] {
        // Timed runs have the same coin seeds and treasury keys, so that they can share their payments.
        let seed = if self.is_timed && purpose >= 3 { 0 } else { self.seed };
        Rng::with_seed(seed ^ purpose << 56 ^ index << 32).bytes()
    }
}
