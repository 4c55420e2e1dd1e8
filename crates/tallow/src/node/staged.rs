//! The programs that are staged in a node's bundle, and whether each would run here.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::OnceLock;
use std::time::{Duration, Instant};
use tallow_protocol::{Fingerprint, Metrics};
use tallow_setup::program;
use tokio::sync::watch;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const CHECK_TIME_MAX: Duration = Duration::from_secs(60);

/// What `tallow node --check` prints. The release before reads it, so fields are only ever added.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    pub version: [u32; 3],
    pub wire: u16,
}

impl Release {
    pub fn own() -> Self {
        let version =
            [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
        Self { version: version.map(|it| it.parse().expect("it is a number")), wire: tallow_runtime::wire_version() }
    }
}

/// The program of this process.
pub struct OwnProgram {
    /// Opened at the start, since an operator may install another under its name.
    file: File,
    fingerprint: OnceLock<Option<Fingerprint>>,
}

impl OwnProgram {
    pub fn open() -> Result<Self> {
        let path = std::env::current_exe()?;
        let fingerprint = program::named_by(&path).map(|named| Some(named).into()).unwrap_or_default();
        Ok(Self { file: File::open(&path).with_context(|| format!("cannot read {}", path.display()))?, fingerprint })
    }

    /// The first call reads the whole file, which a bank that has had no upgrade is spared.
    pub fn fingerprint(&self) -> Option<Fingerprint> {
        let read =
            || program::fingerprint(&self.file).inspect_err(|error| tracing::error!(%error, "cannot read its program"));
        *self.fingerprint.get_or_init(|| read().ok())
    }
}

/// What a node runs and could run, as it tells operators in its metrics.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Programs {
    /// Known once any program has been staged, or the node has been told to switch.
    pub running: Option<Fingerprint>,
    /// The wire version of each that has arrived whole, or why it has failed its check.
    pub staged: BTreeMap<Fingerprint, Result<u16, String>>,
}

impl Programs {
    pub fn add_to(&self, metrics: &mut Metrics) {
        if let Some(running) = self.running {
            metrics.gauge("program", "The fingerprint of the program that it runs.", 1.0).label("program", running);
        }
        for (program, verdict) in &self.staged {
            let help = "The wire version of a program in its bundle, or 0 if that has failed its check.";
            let sample = metrics.gauge("staged_program", help, verdict.clone().unwrap_or(0).into());
            sample.label("program", program).label("fault", verdict.clone().err().unwrap_or_default());
        }
    }

    pub fn parse(page: &str) -> Self {
        let after = |prefix| page.lines().filter_map(move |line: &str| line.strip_prefix(prefix)?.split_once('"'));
        let staged = after("tallow_staged_program{program=\"").filter_map(|(program, rest)| {
            let (fault, wire) = rest.strip_prefix(",fault=\"")?.rsplit_once("\"} ")?;
            Some((program.parse().ok()?, if fault.is_empty() { Ok(wire.parse().ok()?) } else { Err(fault.into()) }))
        });
        let running = after("tallow_program{program=\"").find_map(|(program, _)| program.parse().ok());
        Self { running, staged: staged.collect() }
    }
}

/// Checks each program that arrives in the bundle, on a thread of its own. `is_wanted` says that the node needs to know its
/// own program even if none does.
pub fn watch(
    bundle: PathBuf,
    own: OwnProgram,
    is_wanted: impl Fn() -> bool + Send + 'static,
) -> Result<watch::Receiver<Programs>> {
    let (publish, programs) = watch::channel(Programs::default());
    let mut verdicts = BTreeMap::new();
    let mut look = move || {
        // Under systemd a bundle cannot be read between its copy and the reload.
        let paths = program::staged_in(&bundle).ok()?;
        let running = (!paths.is_empty() || is_wanted()).then(|| own.fingerprint()).flatten();
        let staged =
            paths.into_iter().filter(|(program, _)| Some(*program) != running).filter_map(|(program, path)| {
                let stamp = path.metadata().ok().map(|file| (program, file.ino(), file.ctime(), file.ctime_nsec()))?;
                Some((program, verdicts.entry(stamp).or_insert_with(|| judge(program, &path)).clone()?))
            });
        Some(Programs { running, staged: staged.collect() })
    };
    std::thread::Builder::new().name("staged".into()).spawn(move || {
        while !publish.is_closed() {
            if let Some(seen) = look().filter(|seen| *seen != *publish.borrow()) {
                publish.send_replace(seen);
            }
            std::thread::sleep(LOOK_EVERY);
        }
    })?;
    Ok(programs)
}

/// There is no verdict on a file that may still be on its way.
fn judge(program: Fingerprint, path: &Path) -> Option<Result<u16, String>> {
    if File::open(path).and_then(|file| program::fingerprint(&file)).ok() != Some(program) {
        tracing::warn!(%program, "a staged program cannot be read, or is not whole");
        return None;
    }
    let verdict = check(path).map_err(|error| format!("{error:#}"));
    match &verdict {
        Ok(wire) => tracing::info!(%program, wire, "a staged program has passed its check"),
        Err(error) => tracing::warn!(%program, error, "a staged program has failed its check"),
    }
    Some(verdict)
}

/// Runs the program as this node was run, with `--check`, and returns its wire version.
fn check(path: &Path) -> Result<u16> {
    let mut command = Command::new(path);
    command.args(std::env::args_os().skip(1)).arg("--check").stdin(Stdio::null());
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().context("it does not start")?;
    let began = Instant::now();
    while child.try_wait()?.is_none() {
        if began.elapsed() > CHECK_TIME_MAX {
            child.kill().and_then(|()| child.wait())?;
            bail!("its check does not end");
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    let output = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{:.300} ({})", complaint.lines().next().unwrap_or("it failed"), output.status);
    let theirs: Release = serde_json::from_slice(&output.stdout).ok().context("it is not Tallow")?;
    let own = Release::own();
    ensure!(
        theirs.version >= own.version && theirs.wire >= own.wire,
        "it is an older release, which may not read the data"
    );
    Ok(theirs.wire)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::Hex;

    #[test]
    fn operators_read_what_a_node_reports() {
        let staged = [(Hex([2; 16]), Ok(6)), (Hex([3; 16]), Err("it failed, {twice} (exit status: 1)".into()))];
        let (programs, mut metrics) =
            (Programs { running: Some(Hex([1; 16])), staged: staged.into() }, Metrics::default());
        programs.add_to(&mut metrics);
        assert_eq!(Programs::parse(&tallow_runtime::Exposition(metrics.samples).to_string()), programs);
    }
}
