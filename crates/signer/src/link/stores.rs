//! How each store has been serving us, how much more it will take, and so which replica to ask.
//!
//! A store is judged by one number: the longest that it has lately kept a payment waiting, by being slow, silent or
//! behind the log. The number rises at once and fades slowly, and a store that has a high one is probed, so one that
//! is well only some of the time is not trusted again between its stalls. It is compared with the other replicas'
//! and not with a limit, so nothing moves when all are equally busy.

use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::time::Duration;
use tallow_protocol::message::read::CREDIT_MIN;
use tallow_protocol::{NodeId, Role, View};

const HALF_LIFE: Duration = Duration::from_millis(400);
/// A replica is as good as the best if its delay is within this of twice the best's.
const TOLERANCE: Duration = Duration::from_millis(10);
/// What it counts for when a store lacks some keys, or its connection breaks.
const FAILURE: Duration = Duration::from_millis(200);
/// How soon such a store is asked again if there is no better one.
const RETRY_AFTER: Duration = Duration::from_millis(10);
/// How often a store is probed while it is in doubt. One that stays silent is probed less and less often.
const PROBE_PERIOD: std::ops::Range<Duration> = Duration::from_millis(20)..Duration::from_millis(250);
/// A read is overdue at four times the store's usual round trip, within these bounds.
const OVERDUE: std::ops::Range<Duration> = Duration::from_millis(12)..Duration::from_millis(250);
/// What a store is sent before it has named its credit.
const CREDIT_AT_START: usize = 1024;

#[derive(Default)]
pub(super) struct Stores {
    stores: BTreeMap<NodeId, Store>,
    /// Differs between signers, so that they do not all fall back on the same zone.
    rotation: usize,
}

pub(super) struct Store {
    is_near: bool,
    /// How many look-ups it lets us have outstanding, and how many are.
    credit: usize,
    pub outstanding: usize,
    /// The longest recent delay, as of when.
    peak: (Duration, Duration),
    round_trip: Duration,
    /// Since when we have been waiting for any word from it.
    awaited_since: Option<Duration>,
    sent_at: Duration,
    retry_at: Duration,
    /// Whether its connection has broken since it last answered.
    is_down: bool,
}

impl Stores {
    pub fn follow(&mut self, view: &View, me: NodeId) {
        let zone = view.member(me).map(|member| &member.zone);
        self.stores.retain(|store, _| view.member(*store).is_some());
        for member in view.members_with(Role::Store) {
            self.stores.entry(member.id).or_insert_with(Store::new).is_near = Some(&member.zone) == zone;
        }
        self.rotation = me.0 as usize;
    }

    pub fn get(&mut self, id: NodeId) -> Option<&mut Store> {
        self.stores.get_mut(&id)
    }

    /// The replicas that are as good as the best, with our own zone's first.
    pub fn choices(&self, replicas: &[NodeId], now: Duration) -> SmallVec<[NodeId; 3]> {
        let rotated = replicas.iter().cycle().skip(self.rotation % replicas.len().max(1)).take(replicas.len());
        let known = || rotated.clone().filter_map(|id| Some((*id, self.stores.get(id)?)));
        let best = known().map(|(_, store)| store.delay(now)).min().unwrap_or_default();
        let is_good = |store: &Store| now >= store.retry_at && store.delay(now) <= 2 * best + TOLERANCE;
        let mut choices: SmallVec<[_; 3]> = known().filter(|(_, store)| is_good(store)).collect();
        choices.sort_by_key(|(_, store)| (store.is_down, !store.is_near));
        choices.into_iter().map(|(id, _)| id).collect()
    }

    /// The stores that are due for a probe, and when the next may be.
    pub fn probes(&self, now: Duration) -> (Vec<NodeId>, Duration) {
        let doubted = self.stores.iter().filter(|(_, store)| store.is_in_doubt(now));
        let due = doubted.map(|(id, store)| (*id, store.probe_at(now)));
        let next = due.clone().map(|(_, at)| at.max(now + PROBE_PERIOD.start)).min().unwrap_or(Duration::MAX);
        (due.filter(|(_, at)| now >= *at).map(|(id, _)| id).collect(), next)
    }

    pub fn doubted_count(&self, now: Duration) -> usize {
        self.stores.values().filter(|store| store.is_in_doubt(now)).count()
    }
}

impl Store {
    fn new() -> Self {
        Self {
            is_near: false,
            credit: CREDIT_AT_START,
            outstanding: 0,
            peak: Default::default(),
            round_trip: Duration::ZERO,
            awaited_since: None,
            sent_at: Duration::ZERO,
            retry_at: Duration::ZERO,
            is_down: false,
        }
    }

    /// Whether it will take more. The last task to go may overdraw the credit, so that none is too large ever to.
    pub fn has_room(&self) -> bool {
        self.outstanding < self.credit
    }

    /// Whether it has been answering, so that a wait for its credit is a sign of load and not of a failure.
    pub fn is_answering(&self, now: Duration) -> bool {
        !self.is_down && self.silence(now) < OVERDUE.end
    }

    pub fn overdue_after(&self) -> Duration {
        (4 * self.round_trip).clamp(OVERDUE.start, OVERDUE.end)
    }

    pub fn note_sent(&mut self, now: Duration) {
        self.awaited_since.get_or_insert(now);
        self.sent_at = now;
    }

    /// Takes in a reply: how long it took, unless it had to wait for a position, and how old its facts were.
    pub fn note_reply(&mut self, round_trip: Option<Duration>, staleness: Duration, credit: u32, now: Duration) {
        if let Some(round_trip) = round_trip {
            self.round_trip = (7 * self.round_trip + round_trip.min(OVERDUE.end)) / 8;
        }
        self.note_delay(round_trip.unwrap_or_default().max(staleness), now);
        self.credit = credit.max(CREDIT_MIN) as usize;
        (self.awaited_since, self.is_down) = ((self.outstanding > 0).then_some(now), false);
    }

    /// It could not answer for some keys.
    pub fn note_failure(&mut self, now: Duration) {
        self.note_delay(FAILURE, now);
        self.retry_at = now + RETRY_AFTER;
    }

    pub fn note_broken(&mut self, now: Duration) {
        self.note_failure(now);
        self.awaited_since.get_or_insert(now);
        self.is_down = true;
    }

    /// A delay is capped, so that a store that was away for an hour is trusted as soon as one that was for a second.
    fn note_delay(&mut self, delay: Duration, now: Duration) {
        self.peak = (self.faded_peak(now).max(delay.min(Duration::from_secs(1))), now);
    }

    fn faded_peak(&self, now: Duration) -> Duration {
        self.peak.0.mul_f64(0.5f64.powf((now - self.peak.1).div_duration_f64(HALF_LIFE)))
    }

    fn silence(&self, now: Duration) -> Duration {
        self.awaited_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// How long a read may have to wait there.
    fn delay(&self, now: Duration) -> Duration {
        self.faded_peak(now).max(self.silence(now))
    }

    fn is_in_doubt(&self, now: Duration) -> bool {
        self.delay(now) > TOLERANCE
    }

    fn probe_at(&self, now: Duration) -> Duration {
        self.sent_at + (self.silence(now) / 4).clamp(PROBE_PERIOD.start, PROBE_PERIOD.end)
    }
}
