//! The numbers that a machine reports about itself.

/// A snapshot of a machine's counters and gauges.
#[derive(Debug, Default)]
pub struct Metrics {
    /// In the order in which they were added.
    pub samples: Vec<Sample>,
    /// What an operator should look into, in words. `/ready` lists these under its verdict.
    pub concerns: Vec<String>,
}

/// One number.
#[derive(Debug)]
pub struct Sample {
    /// The Prometheus name, without the `tallow_` prefix or a counter's `_total` suffix.
    pub name: &'static str,
    /// One sentence on what it counts.
    pub help: &'static str,
    /// Whether it can fall.
    pub kind: SampleKind,
    /// Tell apart the samples of one name.
    pub labels: Vec<(&'static str, String)>,
    /// The number.
    pub value: f64,
}

/// Whether a number can fall.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SampleKind {
    /// It only rises, until the node restarts.
    Counter,
    /// It is a level.
    Gauge,
    /// It is part of a histogram, whose name takes this suffix.
    Histogram(&'static str),
}

impl Metrics {
    /// Adds a number that only rises.
    pub fn counter(&mut self, name: &'static str, help: &'static str, value: u64) -> &mut Sample {
        self.add(Sample { name, help, kind: SampleKind::Counter, labels: Vec::new(), value: value as f64 })
    }

    /// Adds a time that only rises. Prometheus counts in base units, so the name must end in `_seconds`.
    pub fn seconds(&mut self, name: &'static str, help: &'static str, time: std::time::Duration) -> &mut Sample {
        self.add(Sample { name, help, kind: SampleKind::Counter, labels: Vec::new(), value: time.as_secs_f64() })
    }

    /// Adds a level.
    pub fn gauge(&mut self, name: &'static str, help: &'static str, value: f64) -> &mut Sample {
        self.add(Sample { name, help, kind: SampleKind::Gauge, labels: Vec::new(), value })
    }

    /// Adds a histogram. `counts` has an item for each upper bound in `bounds`, and a last one for all larger values.
    pub fn histogram(
        &mut self,
        name: &'static str,
        help: &'static str,
        label: (&'static str, &str),
        bounds: &[f64],
        counts: &[u64],
        sum: f64,
    ) {
        let part = |suffix, value| Sample {
            name,
            help,
            kind: SampleKind::Histogram(suffix),
            labels: vec![(label.0, label.1.into())],
            value,
        };
        let mut total = 0;
        for (bound, count) in bounds.iter().map(f64::to_string).chain(["+Inf".into()]).zip(counts) {
            total += count;
            self.add(part("_bucket", total as f64)).label("le", bound);
        }
        self.add(part("_sum", sum));
        self.add(part("_count", total as f64));
    }

    fn add(&mut self, sample: Sample) -> &mut Sample {
        self.samples.push_mut(sample)
    }
}

impl Sample {
    /// Adds a label.
    pub fn label(&mut self, name: &'static str, value: impl ToString) -> &mut Self {
        self.labels.push((name, value.to_string()));
        self
    }
}
