//! The programs that are staged in a node's bundle or image, and whether each would run here.

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tallow_protocol::{Fingerprint, Metrics, Release};
use tallow_setup::program;
use tokio::sync::watch;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const CHECK_TIME_MAX: Duration = Duration::from_secs(60);

/// What `tallow node --check` prints. The release before reads it, so fields are only ever added.
#[derive(Serialize, Deserialize)]
pub struct Passed {
    version: [u32; 3],
    wire: u16,
    /// The program that has answered, which a launcher is not.
    program: Option<Fingerprint>,
}

impl Passed {
    pub fn own() -> Result<Self> {
        let Release { version, wire } = own_release();
        Ok(Self { version, wire, program: OwnProgram::open()?.fingerprint() })
    }
}

pub fn own_release() -> Release {
    let version = [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
    Release { version: version.map(|it| it.parse().expect("it is a number")), wire: tallow_runtime::wire_version() }
}

/// A path to the file that this process runs, even if that has been deleted or another has taken its name.
pub fn own_path() -> PathBuf {
    // Linux adds " (deleted)" to the name in both cases.
    std::env::current_exe().ok().filter(|path| path.exists()).unwrap_or_else(|| "/proc/self/exe".into())
}

/// Where a node finds other programs than its own.
#[derive(Clone)]
pub struct Places {
    bundle: PathBuf,
    /// These are read once, since an image never changes under its container.
    in_image: BTreeMap<Fingerprint, PathBuf>,
}

impl Places {
    pub fn new(bundle: &Path, image_folder: Option<&Path>) -> Result<Self> {
        Ok(Self {
            bundle: bundle.into(),
            in_image: image_folder.map(program::in_image).transpose()?.unwrap_or_default(),
        })
    }

    /// Where the node has this program, if it has.
    pub fn path_of(&self, program: Fingerprint) -> PathBuf {
        self.in_image.get(&program).cloned().unwrap_or_else(|| program::path_in(&self.bundle, program))
    }

    fn list(&self) -> Result<BTreeMap<Fingerprint, PathBuf>> {
        Ok(program::staged_in(&self.bundle)?.into_iter().chain(self.in_image.clone()).collect())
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
        let path = own_path();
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
    /// The release of that one and of each that has arrived whole, or why it has failed its check.
    pub verdicts: BTreeMap<Fingerprint, Result<Release, String>>,
    /// Every verdict was reached after the request for a fresh check that had this number.
    pub round: u64,
}

impl Programs {
    pub fn add_to(&self, metrics: &mut Metrics) {
        let Some(running) = self.running else { return };
        metrics.gauge("program", "The fingerprint of the program that it runs.", 1.0).label("program", running);
        metrics.gauge("program_round", "How many requests for fresh checks it has met.", self.round as f64);
        for (program, verdict) in &self.verdicts {
            if let Ok(release) = verdict {
                let help = "The wire version and release of a program that it runs or could run.";
                metrics
                    .gauge("program_release", help, release.wire.into())
                    .label("program", program)
                    .label("version", release);
            }
            if *program != running {
                let help = "The wire version of a program in its bundle or image, or 0 if that has failed its check.";
                let sample = metrics.gauge("staged_program", help, verdict.as_ref().map_or(0, |it| it.wire).into());
                sample.label("program", program).label("fault", verdict.clone().err().unwrap_or_default());
            }
        }
    }

    pub fn parse(page: &str) -> Self {
        let after = |prefix| page.lines().filter_map(move |line: &str| line.strip_prefix(prefix)?.split_once('"'));
        let passed = after("tallow_program_release{program=\"").filter_map(|(program, rest)| {
            let (version, wire) = rest.strip_prefix(",version=\"")?.rsplit_once("\"} ")?;
            let version: Vec<_> = version.split('.').map(|part| part.parse().ok()).collect::<Option<_>>()?;
            Some((program.parse().ok()?, Ok(Release { version: version.try_into().ok()?, wire: wire.parse().ok()? })))
        });
        let failed = after("tallow_staged_program{program=\"").filter_map(|(program, rest)| {
            let fault = rest.strip_prefix(",fault=\"")?.strip_suffix("\"} 0")?;
            Some((program.parse().ok()?, Err(fault.into())))
        });
        let running = after("tallow_program{program=\"").find_map(|(program, _)| program.parse().ok());
        let round = page.lines().find_map(|line| line.strip_prefix("tallow_program_round ")?.parse().ok());
        Self { running, verdicts: passed.chain(failed).collect(), round: round.unwrap_or(0) }
    }
}

/// Checks each program that is in the image or arrives in the bundle, on a thread of its own, and again whenever `round` rises.
///
/// `is_wanted` says that the node needs to know its own program even if none arrives. `can_restart` is this process's own part
/// in each check.
pub fn watch(
    places: Places,
    own: OwnProgram,
    round: Arc<AtomicU64>,
    is_wanted: impl Fn() -> bool + Send + 'static,
    can_restart: impl Fn() -> Result<()> + Send + 'static,
) -> Result<watch::Receiver<Programs>> {
    let (publish, programs) = watch::channel(Programs::default());
    let mut kept = BTreeMap::new();
    let mut look = move || {
        let round = round.load(Relaxed);
        kept.retain(|(reached_in, _), _| *reached_in == round);
        // Under systemd a bundle cannot be read between its copy and the reload.
        let paths = places.list().ok()?;
        let running = (!paths.is_empty() || is_wanted()).then(|| own.fingerprint()).flatten();
        let staged =
            paths.into_iter().filter(|(program, _)| Some(*program) != running).filter_map(|(program, path)| {
                let stamp = path.metadata().ok().map(|file| (program, file.ino(), file.ctime(), file.ctime_nsec()))?;
                let verdict = kept.entry((round, stamp)).or_insert_with(|| judge(program, &path, &can_restart));
                Some((program, verdict.clone()?))
            });
        let verdicts = staged.chain(running.map(|own| (own, Ok(own_release())))).collect();
        Some(Programs { running, verdicts, round })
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
fn judge(program: Fingerprint, path: &Path, can_restart: impl Fn() -> Result<()>) -> Option<Result<Release, String>> {
    if !program::is_at(path, program) {
        tracing::warn!(%program, "a staged program cannot be read, or is not whole");
        return None;
    }
    let verdict = can_restart().and_then(|()| check(program, path)).map_err(|error| format!("{error:#}"));
    match &verdict {
        Ok(release) => tracing::info!(%program, %release, wire = release.wire, "a staged program has passed its check"),
        Err(error) => tracing::warn!(%program, error, "a staged program has failed its check"),
    }
    Some(verdict)
}

/// Runs the program as this node was run, with `--check`, and returns its release.
fn check(program: Fingerprint, path: &Path) -> Result<Release> {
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
    let passed: Passed = serde_json::from_slice(&output.stdout).ok().context("it is not Tallow")?;
    let release = Release { version: passed.version, wire: passed.wire };
    ensure!(release.covers(own_release()), "it is an older release, which may not read the data");
    ensure!(passed.program == Some(program), "it only starts another program; give that program's own file");
    Ok(release)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::Hex;

    #[test]
    fn operators_read_what_a_node_reports() {
        let staged =
            [(Hex([2; 16]), Ok(own_release())), (Hex([3; 16]), Err("it failed, {twice} (exit status: 1)".into()))];
        let (programs, mut metrics) =
            (Programs { running: Some(Hex([1; 16])), verdicts: staged.into(), round: 7 }, Metrics::default());
        programs.add_to(&mut metrics);
        assert_eq!(Programs::parse(&tallow_runtime::Exposition(metrics.samples).to_string()), programs);
    }
}
