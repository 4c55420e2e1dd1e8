//! What the gateway knows of one signer, and the pings by which it learns that.

use super::lane::Lane;
use super::window::Window;
use std::time::Duration;
use tallow_protocol::message::operation::{Ping, Pong, Requests};
use tallow_protocol::{Context, Edition, Member, NoJob, NodeId, Stoppage};

/// The time between pings while the signer has work of ours, or we are waiting for one that can take it.
const PING_INTERVAL_BUSY: Duration = Duration::from_millis(25);
/// The time between pings otherwise. It is short enough to notice a new keyset, and costs next to nothing.
const PING_INTERVAL_IDLE: Duration = Duration::from_secs(1);
/// The time between pings to a signer that is not ready, while there is work that it could share.
const PING_INTERVAL_MISSED: Duration = Duration::from_millis(100);
/// A signer is taken for dead after this many pings with no word from it. Counting pings instead of time means that
/// a gateway that was itself paused does not blame every signer.
const PINGS_UNANSWERED_MAX: u32 = 6;
/// A signer without a leader has every reason to be slow, and what it can answer should not wait behind the rest.
const WINDOW_WORK_UNREADY: f64 = 1024.0;

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Ready,
    /// It answers pings but hears no leader, or is stopping.
    Unready,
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
    /// Since when it has been unready while another signer was ready.
    pub(super) outdone_since: Option<Duration>,
    /// Whether what it holds must be sent again.
    pub(super) has_lost_work: bool,
    pub(super) window: Window,
    /// The work that it holds, for each lane.
    pub(super) work: [u32; Lane::ALL.len()],
    pub(super) outbox: Requests,
    pub(super) outbox_bytes: usize,
    boot: Option<u64>,
    pinged: Option<Duration>,
    pings_unanswered: u32,
}

impl Signer {
    pub(super) fn new(id: NodeId, distance: Distance) -> Self {
        Self {
            id,
            distance,
            health: Health::Down,
            stoppage: None,
            outdone_since: None,
            has_lost_work: false,
            window: Window::new(),
            work: [0; _],
            outbox: Requests::default(),
            outbox_bytes: 0,
            boot: None,
            pinged: None,
            pings_unanswered: 0,
        }
    }

    /// How full its window is for this lane. At one or more it takes no more.
    pub(super) fn fullness(&self, lane: Lane) -> f64 {
        let floor = if self.health == Health::Unready { WINDOW_WORK_UNREADY } else { 0.0 };
        f64::from(self.work[lane as usize]) / (self.window.work.max(floor) * lane.window_share())
    }

    pub(super) fn heard(&mut self) {
        self.pings_unanswered = 0;
    }

    pub(super) fn handle_pong(&mut self, pong: &Pong, now: Duration) {
        self.heard();
        self.health = if pong.ready { Health::Ready } else { Health::Unready };
        self.stoppage = pong.stoppage;
        self.has_lost_work |= self.boot.replace(pong.boot).is_some_and(|boot| boot != pong.boot);
        if pong.ready {
            self.window.steer(Duration::from_micros(pong.queue_delay_micros.into()), now);
        }
    }

    pub(super) fn mark_down(&mut self) {
        self.has_lost_work |= self.health != Health::Down;
        self.health = Health::Down;
    }

    /// Sends what is in the outbox.
    pub(super) fn send(&mut self, cx: &mut Context<NoJob>) {
        if !self.outbox.start.is_empty() || !self.outbox.cancel.is_empty() {
            self.outbox_bytes = 0;
            cx.send(self.id, std::mem::take(&mut self.outbox));
        }
    }

    /// Pings it if that is due, and returns when the next is. A ping's id is `id_base` plus the time in microseconds.
    pub(super) fn ping(
        &mut self,
        need: Need,
        catalogue: Option<Edition>,
        id_base: u64,
        cx: &mut Context<NoJob>,
    ) -> Duration {
        let is_doubted = self.health != Health::Down && self.pings_unanswered > 1;
        let interval = match need {
            _ if is_doubted || self.work.iter().any(|&work| work > 0) => PING_INTERVAL_BUSY,
            Need::News => PING_INTERVAL_BUSY,
            _ if self.health == Health::Ready && self.stoppage.is_some() => PING_INTERVAL_MISSED,
            Need::Signers if self.health != Health::Ready => PING_INTERVAL_MISSED,
            Need::Signers | Need::Nothing => PING_INTERVAL_IDLE,
        };
        if let Some(due) = self.pinged.map(|pinged| pinged + interval).filter(|&due| due > cx.now) {
            return due;
        }
        if self.pings_unanswered >= PINGS_UNANSWERED_MAX {
            self.mark_down();
        }
        self.pings_unanswered = self.pings_unanswered.saturating_add(1);
        self.pinged = Some(cx.now);
        cx.send(self.id, Ping { id: id_base + cx.now.as_micros() as u64, catalogue });
        cx.now + interval
    }
}

/// What the gateway wants from its pings.
#[derive(Clone, Copy)]
pub(super) enum Need {
    Nothing,
    /// It has work, or no ready signer, and would like to know when one is back.
    Signers,
    /// A client is waiting on the next pong.
    News,
}
