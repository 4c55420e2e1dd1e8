//! Prometheus's text format.

use std::fmt::{self, Write};
use tallow_protocol::{Sample, SampleKind};

/// Displays samples, with those of one name together.
#[derive(Debug)]
pub struct Exposition(pub Vec<Sample>);

impl fmt::Display for Exposition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut samples: Vec<_> = self.0.iter().collect();
        samples.sort_by_key(|sample| sample.name);
        for family in samples.chunk_by(|a, b| a.name == b.name) {
            let (suffix, kind) = match family[0].kind {
                SampleKind::Counter => ("_total", "counter"),
                SampleKind::Gauge => ("", "gauge"),
                SampleKind::Histogram(_) => ("", "histogram"),
            };
            let name = format!("tallow_{}{suffix}", family[0].name);
            writeln!(f, "# HELP {name} {}\n# TYPE {name} {kind}", family[0].help)?;
            for sample in family {
                f.write_str(&name)?;
                if let SampleKind::Histogram(part) = sample.kind {
                    f.write_str(part)?;
                }
                for (index, (label, value)) in sample.labels.iter().enumerate() {
                    let value = value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
                    write!(f, "{}{label}=\"{value}\"", if index == 0 { '{' } else { ',' })?;
                }
                if !sample.labels.is_empty() {
                    f.write_char('}')?;
                }
                writeln!(f, " {}", sample.value)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_protocol::Metrics;

    #[test]
    fn families_are_grouped_and_labels_escaped() {
        let mut metrics = Metrics::default();
        metrics.counter("swaps", "Swaps.", 3).label("zone", "a\"\n\\").label("n", 1);
        metrics.gauge("lag", "Lag.", 0.5);
        metrics.counter("swaps", "Swaps.", 4).label("zone", "b");
        let expected = r#"# HELP tallow_lag Lag.
# TYPE tallow_lag gauge
tallow_lag 0.5
# HELP tallow_swaps_total Swaps.
# TYPE tallow_swaps_total counter
tallow_swaps_total{zone="a\"\n\\",n="1"} 3
tallow_swaps_total{zone="b"} 4
"#;
        assert_eq!(Exposition(metrics.samples).to_string(), expected);
    }
}
