//! Where payments spend their time.
//!
//! Signers time a sample of payments. A node reports only how long it held something, by its own clock, and whoever asked
//! it puts the rest of the round trip down to the way there and back. So no two clocks need agree. A gateway adds each
//! [`Trace`] to its [`Profile`] and forgets it, so nothing is kept about any one payment.

use crate::Metrics;
use borsh::{BorshDeserialize, BorshSerialize};
use std::ops::{Index, IndexMut, Range};
use std::time::Duration;

/// One part of a payment's wait. The parts do not overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hop {
    /// At the gateway, until a signer had room.
    GatewayQueue,
    /// The same for a payment that was moved, with its time at the signers that failed it.
    Failover,
    /// From the gateway to the signer and back.
    ToSigner,
    /// Waiting for a batch and a thread, and then hashing and parsing points.
    Decode,
    /// At the signer, for room at a store or for a replica that turned out to be late.
    ReadQueue,
    /// To the store that answered last, and back.
    ToStore,
    /// In that store.
    Store,
    /// Waiting for a thread, and then verifying coins and locks.
    Verify,
    /// To the leader and back, and waiting for there to be one.
    ToLeader,
    /// At the leader, until a majority had synced the claim.
    Commit,
    /// Waiting for a thread, and then signing.
    Sign,
}

impl Hop {
    /// In the order in which a payment meets them.
    pub const ALL: [Self; 11] = [
        Self::GatewayQueue,
        Self::Failover,
        Self::ToSigner,
        Self::Decode,
        Self::ReadQueue,
        Self::ToStore,
        Self::Store,
        Self::Verify,
        Self::ToLeader,
        Self::Commit,
        Self::Sign,
    ];

    /// Its label in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::GatewayQueue => "gateway_queue",
            Self::Failover => "failover",
            Self::ToSigner => "to_signer",
            Self::Decode => "decode",
            Self::ReadQueue => "read_queue",
            Self::ToStore => "to_store",
            Self::Store => "store",
            Self::Verify => "verify",
            Self::ToLeader => "to_leader",
            Self::Commit => "commit",
            Self::Sign => "sign",
        }
    }
}

/// A wait in whole microseconds, as messages carry it. One of over 71 minutes is cut short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Micros(u32);

impl From<Duration> for Micros {
    fn from(wait: Duration) -> Self {
        Self(wait.as_micros().try_into().unwrap_or(u32::MAX))
    }
}

impl From<Micros> for Duration {
    fn from(Micros(micros): Micros) -> Self {
        Self::from_micros(micros.into())
    }
}

/// One payment's time in each hop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trace([Micros; Hop::ALL.len()]);

impl Trace {
    /// Adds to the time of a hop.
    pub fn add(&mut self, hop: Hop, wait: Duration) {
        self.0[hop as usize] = (self.get(hop) + wait).into();
    }

    /// The time of a hop.
    pub fn get(&self, hop: Hop) -> Duration {
        self.0[hop as usize].into()
    }

    /// The time of all hops.
    pub fn total(&self) -> Duration {
        Hop::ALL.into_iter().map(|hop| self.get(hop)).sum()
    }
}

/// A band holds the payments that took longer than the bound before its own, and no longer than that.
const BAND_BOUNDS_MILLIS: [u64; 19] = [1, 2, 3, 5, 7, 10, 13, 16, 20, 25, 30, 40, 50, 70, 100, 150, 250, 500, 1000];

/// Sums of traces, in bands by their whole wait, so that slow payments can be told from the rest afterwards.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Profile {
    /// The quickest first. The last has no bound.
    pub bands: [Band; BAND_BOUNDS_MILLIS.len() + 1],
}

/// The sum of some traces.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Band {
    /// How many there are.
    pub count: u64,
    seconds: [f64; Hop::ALL.len()],
}

/// The seconds of a hop.
impl Index<Hop> for Band {
    type Output = f64;

    fn index(&self, hop: Hop) -> &f64 {
        &self.seconds[hop as usize]
    }
}

impl IndexMut<Hop> for Band {
    fn index_mut(&mut self, hop: Hop) -> &mut f64 {
        &mut self.seconds[hop as usize]
    }
}

impl Profile {
    /// The metric that counts each band's traces.
    pub const COUNT_METRIC: &str = "gateway_traced_payments";
    /// The metric that sums each band's hops.
    pub const SECONDS_METRIC: &str = "gateway_traced_seconds";

    /// The label of each band in metrics, which is its bound in seconds.
    pub fn band_names() -> impl Iterator<Item = String> {
        BAND_BOUNDS_MILLIS.into_iter().map(|bound| (bound as f64 / 1000.0).to_string()).chain(["+Inf".into()])
    }

    /// Takes in a whole trace.
    pub fn add(&mut self, trace: &Trace) {
        let total = trace.total();
        let band = &mut self.bands[BAND_BOUNDS_MILLIS.partition_point(|&bound| Duration::from_millis(bound) < total)];
        band.count += 1;
        Hop::ALL.into_iter().for_each(|hop| band[hop] += trace.get(hop).as_secs_f64());
    }

    /// Takes in all that another holds.
    pub fn merge(&mut self, other: &Self) {
        for (band, other) in self.bands.iter_mut().zip(&other.bands) {
            band.count += other.count;
            Hop::ALL.into_iter().for_each(|hop| band[hop] += other[hop]);
        }
    }

    /// What has been added since an earlier copy. If a count has fallen, the gateway has restarted and all of it is new.
    pub fn since(mut self, earlier: &Self) -> Self {
        if self.bands.iter().zip(&earlier.bands).all(|(band, earlier)| band.count >= earlier.count) {
            for (band, earlier) in self.bands.iter_mut().zip(&earlier.bands) {
                band.count -= earlier.count;
                Hop::ALL.into_iter().for_each(|hop| band[hop] -= earlier[hop]);
            }
        }
        self
    }

    /// How many traces it holds.
    pub fn count(&self) -> u64 {
        self.bands.iter().map(|band| band.count).sum()
    }

    /// The mean trace of the payments between two quantiles, such as `0.99..1.0` for the slowest 1%.
    ///
    /// A band that lies partly inside counts in part, at its own mean. An empty profile gives zeros.
    pub fn mean(&self, quantiles: Range<f64>) -> Trace {
        let [first, end] = [quantiles.start, quantiles.end].map(|quantile| quantile * self.count() as f64);
        let (mut below, mut sum) = (0.0, Band::default());
        for band in self.bands.iter().filter(|band| band.count > 0) {
            let count = band.count as f64;
            let inside = (end.min(below + count) - first.max(below)).max(0.0);
            Hop::ALL.into_iter().for_each(|hop| sum[hop] += band[hop] / count * inside / (end - first));
            below += count;
        }
        Trace(Hop::ALL.map(|hop| Micros((sum[hop] * 1e6).round() as u32)))
    }

    /// Adds its counters, but for those of empty bands. The last band is always there, so that the metrics are.
    pub fn report(&self, metrics: &mut Metrics) {
        for (name, band) in Self::band_names().zip(&self.bands).filter(|(name, band)| band.count > 0 || name == "+Inf")
        {
            let help = "Sampled payments, by the bound of the band that their whole wait is in.";
            metrics.counter(Self::COUNT_METRIC, help, band.count).label("band", &name);
            for hop in Hop::ALL {
                let (help, time) = ("Time that those payments spent in each hop.", Duration::from_secs_f64(band[hop]));
                metrics.seconds(Self::SECONDS_METRIC, help, time).label("band", &name).label("hop", hop.name());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trace(hops: &[(Hop, u64)]) -> Trace {
        let mut trace = Trace::default();
        hops.iter().for_each(|&(hop, millis)| trace.add(hop, Duration::from_millis(millis)));
        trace
    }

    fn profile(traces: &[(usize, Trace)]) -> Profile {
        let mut profile = Profile::default();
        traces.iter().for_each(|(count, trace)| (0..*count).for_each(|_| profile.add(trace)));
        profile
    }

    #[test]
    fn the_slowest_payments_show_a_hop_that_the_median_hides() {
        let usual = trace(&[(Hop::Commit, 4), (Hop::Store, 2)]);
        let slow = trace(&[(Hop::Commit, 4), (Hop::Store, 82)]);
        let profile = profile(&[(990, usual), (10, slow)]);
        assert_eq!([profile.mean(0.4..0.6), profile.mean(0.99..1.0)], [usual, slow]);
        assert_eq!(profile.mean(0.9..1.0), trace(&[(Hop::Commit, 4), (Hop::Store, 10)]));
        assert_eq!(Profile::default().mean(0.99..1.0), Trace::default());
    }

    #[test]
    fn a_span_of_time_leaves_out_what_came_before_unless_the_gateway_restarted() {
        let (old, new) = (trace(&[(Hop::Sign, 900)]), trace(&[(Hop::Verify, 3)]));
        let before = profile(&[(5, old)]);
        for after in [profile(&[(5, old), (8, new)]), profile(&[(8, new)])] {
            let span = after.since(&before);
            assert_eq!((span.count(), span.mean(0.0..1.0)), (8, new));
        }
    }
}
