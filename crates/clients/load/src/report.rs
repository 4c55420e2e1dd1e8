//! The result of a timed phase, as text and as JSON.

use crate::shape::Shape;
use crate::tally::{Count, Kind, Tally};
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::path::Path;

pub const VERSION: u32 = 1;
/// A storm is over once p99 stays within this.
const CALM_P99_MS: f64 = 50.0;

/// What was offered.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub shape: Shape,
    /// Unix time.
    pub started_at_ms: u64,
    pub duration_s: f64,
    /// When a storm's cut ended.
    pub healed_s: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    version: u32,
    pub offer: Offer,
    pub rate: u64,
    pub cleared: u64,
    /// Over the timed phase, or until the last payment cleared if that was later.
    pub cleared_per_second: f64,
    pub p99_ms: f64,
    /// Seconds from a storm's heal until every payment that it held up had been answered.
    pub backlog_cleared_after_s: Option<f64>,
    /// Seconds from a storm's heal until p99 was within 50 ms for good, if it ever was.
    pub calm_after_s: Option<f64>,
    pub tally: Tally,
}

impl Report {
    pub fn new(offer: Offer, rate: u64, tally: Tally) -> Self {
        let cleared = tally.sum(|second| second.cleared);
        let slow = tally.seconds.iter().rev().find(|(_, second)| second.latency.quantile_ms(0.99) > CALM_P99_MS);
        let calm_s = slow.map_or(0.0, |(index, _)| *index as f64 + 1.0);
        let healed_s = offer.healed_s.filter(|_| tally.count(Count::Unanswered) == 0);
        Self {
            version: VERSION,
            offer,
            rate,
            cleared,
            cleared_per_second: cleared as f64 / offer.duration_s.max(tally.last_cleared_s),
            p99_ms: tally.latency.get(&Kind::Payment).map_or(0.0, |latency| latency.quantile_ms(0.99)),
            backlog_cleared_after_s: healed_s.map(|healed_s| tally.backlog_cleared_s - healed_s),
            calm_after_s: healed_s.filter(|_| calm_s < offer.duration_s).map(|healed_s| (calm_s - healed_s).max(0.0)),
            tally,
        }
    }

    pub fn read(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let text = tallow_wallet::read_text(path)?;
        let context = || format!("{} is not the report of one run", path.display());
        let Versioned { version } = serde_json::from_str(&text).with_context(context)?;
        ensure!(version == VERSION, "{} has version {version}, and only {VERSION} can be read", path.display());
        serde_json::from_str(&text).with_context(context)
    }

    pub fn merge(mut self, other: Self) -> Result<Self> {
        ensure!(self.offer == other.offer, "the reports differ in shape, --start-at, --duration or the storm's times");
        self.tally.merge(other.tally);
        Ok(Self::new(self.offer, self.rate + other.rate, self.tally))
    }

    pub fn promises_kept(&self) -> Result<()> {
        let broken: u64 = self.tally.broken.values().sum();
        ensure!(broken == 0, "the mint broke a promise {broken} times");
        Ok(())
    }

    /// A run with open questions has not passed.
    pub fn passed(&self) -> Result<()> {
        self.promises_kept()?;
        let unanswered = self.tally.count(Count::Unanswered);
        ensure!(unanswered == 0, "{unanswered} requests never had a final answer");
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offer, rate, cleared, cleared_per_second, tally, .. } = self;
        writeln!(f, "offered     {rate} payments/s, {}, for {} s", offer.shape, offer.duration_s)?;
        writeln!(f, "cleared     {cleared_per_second:.0} payments/s, {cleared} of {}", tally.sum(|second| second.due))?;
        for (kind, latency) in &tally.latency {
            writeln!(f, "{:11} {latency} ({} answered)", format!("{kind:?}").to_lowercase(), latency.count())?;
        }
        for (name, latency) in [("  phones", &tally.on_phones), ("  kept", &tally.on_kept_connections)] {
            if latency.count() > 0 {
                writeln!(f, "{name:11} {latency} ({} payments)", latency.count())?;
            }
        }
        if tally.count(Count::Merchants) > 0 {
            let [held, cut] = [Count::Merchants, Count::MerchantsCut].map(|count| tally.count(count));
            writeln!(f, "merchants   {held} connected, {cut} connections lost")?;
        }
        writeln!(f, "send delay  {} ({} connections opened)", tally.send_delay, tally.count(Count::Connections))?;
        let cpu_us = 1e6 * tally.cpu_s / tally.sum(|second| second.sent).max(1) as f64;
        writeln!(f, "generator   {cpu_us:.1} us a request; busiest thread {:.0}%", 100.0 * tally.busiest)?;
        if offer.healed_s.is_some() {
            let after = |s: Option<f64>| s.map_or("never".into(), |s| format!("{s:.1} s after the heal"));
            let (backlog, calm) = (after(self.backlog_cleared_after_s), after(self.calm_after_s));
            let connections = tally.count(Count::StormConnections);
            writeln!(
                f,
                "storm       {connections} new connections; backlog cleared {backlog}; p99 within 50 ms {calm}"
            )?;
        }
        for (reason, count) in &tally.failures {
            writeln!(f, "failed      {count} x {reason}")?;
        }
        for (name, count) in [("hedged", Count::Hedges), ("expired", Count::Expired), ("unanswered", Count::Unanswered)]
        {
            if tally.count(count) > 0 {
                writeln!(f, "{name:11} {}", tally.count(count))?;
            }
        }
        for (promise, count) in &tally.broken {
            writeln!(f, "BROKEN      {count} x {promise}")?;
        }
        let [proofs, coins, late] =
            [Count::ProofsVerified, Count::CoinsAudited, Count::LateRetries].map(|c| tally.count(c));
        let verdict = if tally.broken.is_empty() { ": no promise broken" } else { "" };
        write!(f, "checked     {proofs} proofs, status of {coins} coins, {late} late retries{verdict}")
    }
}
