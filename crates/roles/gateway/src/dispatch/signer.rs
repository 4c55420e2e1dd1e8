//! What the gateway knows of one signer, and what it has given it.

use super::link::Link;
use super::window::Window;
use std::sync::Arc;
use std::time::Duration;
use tallow_protocol::flow::{Backlog, Charge, Lane, MinuteClock, Rooms};
use tallow_protocol::message::operation::{Moment, Operation, Pong, RequestId, Requests};
use tallow_protocol::{Context, Member, NoJob, NodeId, Stoppage, Waits};

const HALF_LIFE: Duration = Duration::from_millis(400);
/// [`Signer::others_wait`] is the mean of about this long. A signer that is not in use gives four samples in it.
const OTHERS_SPAN: Duration = Duration::from_secs(1);
/// A signer that has said nothing for this long is down, however the others are doing.
const SILENCE_MAX: Duration = Duration::from_millis(500);
/// A signer is slow if it was late in this many of its last 16 rounds of pings. One hiccup does not reach that.
const LATE_ROUNDS_SLOW: u32 = 6;
/// Keeps a message far below the limit on its length.
const OUTBOX_BYTES_MAX: usize = 1 << 20;

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Well,
    /// It has been late often. It gets only the work that the others have no room for.
    Slow,
    /// It answers pings, but the leader or the stores do not answer it. It can still answer retries and "spent".
    Stalled,
    /// It is late now.
    Silent,
    Down,
}

/// From nearest to farthest. Work that stays on its machine costs the network nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Distance {
    Machine,
    Zone,
    Far,
}

impl Distance {
    pub(super) fn between(gateway: &Member, signer: &Member) -> Self {
        let [here, there] = [gateway, signer].map(|member| member.address.rsplit_once(':').map(|(host, _)| host));
        match (gateway.zone == signer.zone, here == there) {
            (true, true) => Self::Machine,
            (true, false) => Self::Zone,
            (false, _) => Self::Far,
        }
    }
}

pub(super) struct Signer {
    pub(super) id: NodeId,
    pub(super) distance: Distance,
    pub(super) health: Health,
    /// From its last pong.
    pub(super) stoppage: Option<Stoppage>,
    pub(super) stall: Duration,
    is_ready: bool,
    /// When its last pong came.
    pub(super) ponged_at: Duration,
    pub(super) leader_clock: MinuteClock,
    /// That of its last pong.
    moment: Option<Moment>,
    /// Whether it has been given any work since its work was last moved.
    pub(super) has_work: bool,
    /// Whether that work must go to another signer.
    pub(super) must_hand_over: bool,
    /// One for each lane.
    pub(super) windows: [Window; Lane::ALL.len()],
    /// See [`Rooms::floor`].
    floor: Duration,
    /// See [`Rooms::backlog`]. What we have sent since we heard of it is added, or all gateways would overrun the shortest.
    pub(super) backlog: Backlog,
    /// The mean wait that other gateways' work has lately made there.
    others_wait: Duration,
    /// The shortest round trip of a ping.
    round_trip_least: Option<Duration>,
    /// The latest. The signer gives more room for a longer one, so pings that a cut held back must not count for long.
    pub(super) round_trip: Duration,
    link: Link,
    pub(super) outbox: Requests,
    outbox_bytes: usize,
    pub(super) pinged_at: Option<Duration>,
    /// Whether it is being pinged in every round.
    pub(super) is_watched: bool,
    /// Since when it has been stalled while another signer was not.
    pub(super) outdone_since: Option<Duration>,
    /// How long our pings have gone without any word from it.
    silence: Option<Duration>,
    /// The longest that a pong has taken in this round.
    round_wait: Duration,
    waits: Waits,
    /// One bit for each recent round in which it was late.
    late_rounds: u16,
}

impl Signer {
    pub(super) fn new(id: NodeId, distance: Distance) -> Self {
        Self {
            id,
            distance,
            health: Health::Down,
            stoppage: None,
            stall: Duration::ZERO,
            is_ready: false,
            ponged_at: Duration::ZERO,
            leader_clock: MinuteClock::default(),
            moment: None,
            has_work: false,
            must_hand_over: false,
            windows: Default::default(),
            floor: Duration::ZERO,
            backlog: Backlog::default(),
            others_wait: Duration::ZERO,
            round_trip_least: None,
            round_trip: Duration::ZERO,
            link: Link::default(),
            outbox: Requests::default(),
            outbox_bytes: 0,
            pinged_at: None,
            is_watched: false,
            outdone_since: None,
            silence: None,
            round_wait: Duration::ZERO,
            waits: Waits::new(HALF_LIFE),
            late_rounds: 0,
        }
    }

    /// Whether it is up, and heard a leader when it last answered.
    pub(super) fn is_ready(&self) -> bool {
        self.is_ready && self.health != Health::Down
    }

    pub(super) fn is_busy(&self) -> bool {
        self.windows.iter().any(|window| window.outstanding > 0)
    }

    /// The longest that it has lately kept us waiting, or is doing so now.
    pub(super) fn wait(&self, now: Duration) -> Duration {
        self.waits.longest(now).max(self.silence.unwrap_or_default())
    }

    pub(super) fn note_ping(&mut self, now: Duration) {
        self.windows.iter_mut().for_each(|window| window.follow_link(self.link.is_full()));
        self.link.note_ping(now);
        self.pinged_at = Some(now);
        self.silence.get_or_insert_default();
    }

    /// Counts the time since the last round against it, if it has not answered.
    pub(super) fn note_round(&mut self, elapsed: Duration) {
        self.silence = self.silence.map(|silence| silence + elapsed);
    }

    pub(super) fn heard(&mut self) {
        self.silence = None;
    }

    pub(super) fn handle_pong(&mut self, pong: &Pong, round_trip: Duration, gateway_has_work: bool, now: Duration) {
        let micros = |micros: u32| Duration::from_micros(micros.into());
        let was_ready = self.is_ready;
        self.heard();
        (self.is_ready, self.stoppage, self.stall) = (pong.ready, pong.stoppage, micros(pong.stall_micros));
        self.must_hand_over |= self.moment.replace(pong.moment()).is_some_and(|last| last.boot != pong.boot);
        if self.health >= Health::Silent || was_ready != pong.ready {
            self.health = self.health_when_answering(false);
        }
        (self.round_trip, self.round_wait) = (round_trip, self.round_wait.max(round_trip));
        self.leader_clock = MinuteClock::showing(pong.leader_millis, now - round_trip / 2);
        self.waits.note(round_trip, now);
        self.link.note_pong(round_trip, gateway_has_work, now);
        self.round_trip_least = Some(self.round_trip_least.map_or(round_trip, |least| least.min(round_trip)));
        self.handle_rooms(&pong.rooms);
        let (mean, sampled_at) = (self.others_wait, std::mem::replace(&mut self.ponged_at, now));
        let gain = (now - sampled_at).div_duration_f64(OTHERS_SPAN).min(1.0);
        // Our own work does not count, or a lone busy gateway would keep itself from filling a signer that nobody else needs.
        let work = self.backlog.work.saturating_sub(self.windows[Lane::Payment as usize].outstanding);
        self.others_wait = mean.mul_f64(1.0 - gain) + Backlog { work, ..self.backlog }.wait().mul_f64(gain);
    }

    pub(super) fn handle_rooms(&mut self, rooms: &Rooms) {
        self.windows.iter_mut().zip(rooms.work).for_each(|(window, room)| window.room = room);
        (self.floor, self.backlog) = (rooms.floor.into(), rooms.backlog);
    }

    /// How long an operation takes there and back, even with no other.
    pub(super) fn floor(&self) -> Duration {
        self.floor + self.round_trip_least.unwrap_or_default()
    }

    /// The part of a payment's time that depends on the signer: the way there and back, and two waits for its threads.
    pub(super) fn delay(&self) -> Duration {
        2 * self.backlog.wait() + self.round_trip_least.unwrap_or_default()
    }

    /// How long other gateways' payments have lately made work wait for its threads.
    pub(super) fn others_wait(&self) -> Duration {
        self.others_wait
    }

    /// Ends a round of pings. `limit` is when a wait for a signer is late, and `stall_limit` when a signer's own is.
    pub(super) fn judge(&mut self, limit: Duration, stall_limit: Duration) {
        let silence = self.silence.unwrap_or_default();
        let is_late = std::mem::take(&mut self.round_wait).max(silence) > limit;
        if self.health == Health::Down || silence >= SILENCE_MAX {
            return self.mark_down();
        }
        self.late_rounds = self.late_rounds << 1 | u16::from(is_late);
        self.health =
            if silence > limit { Health::Silent } else { self.health_when_answering(self.stall > stall_limit) };
    }

    fn health_when_answering(&self, is_stalled: bool) -> Health {
        if is_stalled || !self.is_ready || self.stoppage == Some(Stoppage::NoStore) {
            Health::Stalled
        } else if self.late_rounds.count_ones() >= LATE_ROUNDS_SLOW {
            Health::Slow
        } else {
            Health::Well
        }
    }

    pub(super) fn mark_down(&mut self) {
        (self.health, self.must_hand_over) = (Health::Down, true);
    }

    /// Puts an operation in the outbox.
    pub(super) fn post(&mut self, start: (RequestId, Charge, Arc<Operation>), bytes: usize, cx: &mut Context<NoJob>) {
        self.has_work = true;
        self.outbox.start.push((start.0, start.1, start.2.into()));
        self.outbox_bytes += bytes;
        if self.outbox_bytes >= OUTBOX_BYTES_MAX {
            self.send(cx);
        }
    }

    /// Sends what is in the outbox.
    pub(super) fn send(&mut self, cx: &mut Context<NoJob>) {
        if !self.outbox.start.is_empty() || !self.outbox.cancel.is_empty() {
            (self.outbox_bytes, self.outbox.sent_after) = (0, self.moment.unwrap_or_default());
            cx.send(self.id, std::mem::take(&mut self.outbox));
        }
    }
}
