//! A whole measurement on loopback, each node in its own process.

use crate::signer::Load;
use anyhow::{Context as _, Result, ensure};
use std::io::read_to_string;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;
use tallow_runtime::Authority;

/// How long the stores get to take in the last commit.
const SETTLE: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Local {
    /// The logs go in a temporary folder inside this one.
    #[arg(long, default_value = ".")]
    dir: PathBuf,
    /// The first of three ports.
    #[arg(long, default_value_t = 7100)]
    port: u16,
    /// How many signers.
    #[arg(long, default_value_t = 4)]
    signers: u8,
    /// How many stores each zone has.
    #[arg(long, default_value_t = 2)]
    stores: u16,
    #[command(flatten)]
    load: Load,
}

/// Killed when dropped.
struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Node {
    fn output(&mut self) -> Result<String> {
        Ok(read_to_string(self.0.stdout.take().context("no output")?)?)
    }
}

impl Local {
    pub fn run(self) -> Result<()> {
        let dir = tempfile::tempdir_in(&self.dir)?;
        std::fs::write(dir.path().join("key"), &*Authority::generate()?.export()?.key)?;
        let addresses = [0, 1, 2].map(|zone| format!("127.0.0.1:{}", self.port + zone)).join(",");
        let start = |arguments: String| -> Result<Node> {
            let arguments = format!("{arguments} --key key --sequencers {addresses} --stores {}", self.stores);
            let mut command = Command::new(std::env::current_exe()?);
            Ok(Node(command.args(arguments.split(' ')).current_dir(&dir).stdout(Stdio::piped()).spawn()?))
        };
        let start_all = |count, arguments: &dyn Fn(u16) -> String| -> Result<Vec<Node>> {
            (0..count).map(|index| start(arguments(index))).collect()
        };
        let Load { rate, seconds, coins } = self.load;
        let _sequencers = start_all(3, &|zone| format!("sequencer --zone {zone} --dir log-{zone}"))?;
        let stores = start_all(3 * self.stores, &|index| format!("store --index {index}"))?;
        let load = format!("--rate {rate} --seconds {seconds} --coins {coins}");
        let signers = start_all(self.signers.into(), &|index| format!("signer --index {index} {load}"))?;

        let (mut committed, mut in_doubt, mut per_second, mut p99_ms) = (0.0, 0.0, 0.0, 0.0_f64);
        for mut signer in signers {
            let line = signer.output()?;
            print!("{line}");
            ensure!(signer.0.wait()?.success(), "a signer failed");
            committed += field(&line, "committed=")?;
            in_doubt += field(&line, "in_doubt=")?;
            per_second += field(&line, "per_second=")?;
            p99_ms = p99_ms.max(field(&line, "p99_ms=")?);
        }
        println!("total: {per_second:.0} claims/s, worst p99 {p99_ms} ms");

        std::thread::sleep(SETTLE);
        let mut records = [0.0; 3];
        for (index, mut store) in stores.into_iter().enumerate() {
            store.0.kill()?;
            records[index % 3] += store.output()?.lines().last().unwrap_or("0").parse::<f64>()?;
        }
        let expected = 2.0 * (committed * f64::from(coins) + f64::from(self.signers));
        let allowed = expected..=expected + 2.0 * in_doubt * f64::from(coins);
        let is_right = records == [records[0]; 3] && allowed.contains(&records[0]);
        ensure!(is_right, "the zones were fed {records:?} records, and each should have had the same of {allowed:?}");
        Ok(())
    }
}

fn field(line: &str, name: &str) -> Result<f64> {
    Ok(line.split_whitespace().find_map(|word| word.strip_prefix(name)).context("a field is missing")?.parse()?)
}
