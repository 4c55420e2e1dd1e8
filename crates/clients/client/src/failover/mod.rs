//! Which gateway a client uses, when it sends a late request to a second one, and how long it waits after a failure.
//!
//! This does no IO and reads no clock, so the wallet, the merchant's server and the load generator all follow it.
//!
//! A request is late when its gateway has failed, and also when the whole bank is busy or electing a leader. A copy sent
//! elsewhere, called a hedge, helps only in the first case. In the second it adds work that makes more requests late. So a
//! hedge needs a gateway that is silent while another is not, and it comes out of a budget that answers fill.

mod pause;
#[cfg(test)]
mod tests;

pub use pause::{ATTEMPT_TIMEOUT, attempt_limit, backoff, pause_after, retry_after};

use std::time::Duration;

/// No request is hedged sooner than this, unless the user says otherwise.
pub const LATE_MIN: Duration = Duration::from_millis(100);
/// What an answer is taken to need before any has come: a connection and a handshake over a poor link.
const USUAL_AT_FIRST: Duration = Duration::from_millis(100);
/// A request is late once it has taken this many times as long as usual.
const LATE_FACTOR: u32 = 3;
/// This many answers earn one hedge, so a bank that is merely busy gets a tenth more requests at most.
const ANSWERS_PER_HEDGE: usize = 10;
/// A gateway that has not failed for this long may be back, and is worth a hedge.
const FAILURE_LASTS: Duration = Duration::from_secs(2);

/// How an attempt ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// With an answer that shows the gateway to work, after this long.
    Served(Duration),
    /// With an answer that a gateway could also give while its zone is cut off, such as that to a retry.
    Answered,
    /// With an error, or because the client stopped waiting.
    Unanswered,
}

/// What one client knows of a bank's gateways, which it numbers from 0. Times may count from any moment.
#[derive(Debug)]
pub struct Gateways {
    each: Vec<Gateway>,
    late_min: Duration,
    /// The budget for hedges, in answers.
    credit: usize,
    credit_max: usize,
    /// Makes successive choices differ.
    turn: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct Gateway {
    in_flight: usize,
    /// When it last served a request, or got one while it had none.
    heard_at: Duration,
    /// When it last served a request after a long silence.
    resumed_at: Option<Duration>,
    /// A moving average of how long it takes.
    usual: Option<Duration>,
    outage: Option<Outage>,
}

/// The failures since a gateway last worked.
#[derive(Clone, Copy, Debug)]
struct Outage {
    first: Duration,
    last: Duration,
}

impl Gateway {
    fn silence(&self, now: Duration) -> Duration {
        if self.in_flight == 0 { Duration::ZERO } else { now.saturating_sub(self.heard_at) }
    }
}

impl Gateways {
    /// The client begins with `hedges_max` hedges, and can save up no more.
    pub fn new(count: usize, late_min: Duration, hedges_max: usize, random: &mut fastrand::Rng) -> Self {
        let credit = hedges_max.saturating_mul(ANSWERS_PER_HEDGE);
        Self { each: vec![Gateway::default(); count], late_min, credit, credit_max: credit, turn: random.usize(..) }
    }

    /// An attempt has begun. It must be followed by [`Self::note_end`].
    pub fn note_sent(&mut self, gateway: usize, now: Duration) {
        let it = &mut self.each[gateway];
        if it.in_flight == 0 {
            it.heard_at = now;
        }
        it.in_flight += 1;
    }

    /// An attempt has ended.
    pub fn note_end(&mut self, gateway: usize, ending: Ending, now: Duration) {
        let it = &mut self.each[gateway];
        if let Ending::Served(took) = ending {
            if it.silence(now) >= self.late_min / 2 {
                it.resumed_at = Some(now);
            }
            it.usual = Some(it.usual.map_or(took, |usual| (usual * 7 + took) / 8));
            (it.heard_at, it.outage) = (now, None);
        }
        it.in_flight -= 1;
        self.credit = (self.credit + usize::from(ending != Ending::Unanswered)).min(self.credit_max);
    }

    /// The gateway cannot be reached, or its answers are of no use. It is down until it serves a request.
    pub fn note_down(&mut self, gateway: usize, now: Duration) {
        self.each[gateway].outage.get_or_insert(Outage { first: now, last: now }).last = now;
    }

    /// The gateway is worth trying again.
    pub fn note_up(&mut self, gateway: usize, now: Duration) {
        let it = &mut self.each[gateway];
        if it.outage.take().is_some() {
            it.heard_at = now;
        }
    }

    /// How many attempts at the gateway have begun and not ended.
    pub fn in_flight(&self, gateway: usize) -> usize {
        self.each[gateway].in_flight
    }

    /// Whether the gateway has not failed since it last worked.
    pub fn is_up(&self, gateway: usize) -> bool {
        self.each[gateway].outage.is_none()
    }

    /// How long the gateway has been down, if some other is not. It should then get no requests.
    pub fn avoided_for(&self, gateway: usize, now: Duration) -> Option<Duration> {
        let outage = self.each[gateway].outage.filter(|_| self.each.iter().any(|it| it.outage.is_none()))?;
        Some(now.saturating_sub(outage.first))
    }

    /// A gateway that has not been `tried`: the preferred one if that is up, else one of those that are, else the one whose
    /// failure is oldest. Equals take turns, so that a dead zone's traffic spreads over all the other gateways.
    pub fn choose(&mut self, preferred: usize, tried: &[usize]) -> Option<usize> {
        let failed_at = |gateway: usize| self.each[gateway].outage.map(|outage| outage.last);
        if failed_at(preferred).is_none() && !tried.contains(&preferred) {
            return Some(preferred);
        }
        let untried = || (0..self.each.len()).filter(|gateway| !tried.contains(gateway));
        let best = untried().map(failed_at).min()?;
        let equals: Vec<_> = untried().filter(|gateway| failed_at(*gateway) == best).collect();
        self.turn = self.turn.wrapping_add(1);
        Some(equals[self.turn % equals.len()])
    }

    /// How long a request may take at this gateway before it is late.
    pub fn late_after(&self, gateway: usize) -> Duration {
        (self.each[gateway].usual.unwrap_or(USUAL_AT_FIRST) * LATE_FACTOR).max(self.late_min)
    }

    /// Whether to hedge a request that has `waited` at this gateway. A gateway that has served nothing in the last half of
    /// that time, while another looks well, is down from now on. A yes is charged to the budget.
    pub fn take_hedge(&mut self, gateway: usize, waited: Duration, now: Duration) -> bool {
        let is_silent = |it: &Gateway| it.silence(now) >= waited / 2;
        // After an election the gateways resume a little apart, and the first must not make the rest look dead.
        let looks_well = |it: &Gateway| {
            !is_silent(it)
                && it.resumed_at.is_none_or(|at| now >= at + self.late_min / 4)
                && it.outage.is_none_or(|outage| now >= outage.last + FAILURE_LASTS)
        };
        let own = &self.each[gateway];
        let is_alone_in_trouble = waited >= self.late_after(gateway)
            && (own.outage.is_some() || is_silent(own))
            && self.each.iter().enumerate().any(|(other, it)| other != gateway && looks_well(it));
        if !is_alone_in_trouble {
            return false;
        }
        self.note_down(gateway, now);
        self.credit.checked_sub(ANSWERS_PER_HEDGE).inspect(|left| self.credit = *left).is_some()
    }
}
