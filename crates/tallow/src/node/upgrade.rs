//! A node's part in an upgrade: it replaces its program, and keeps its process, and a gateway's port or a signer's keys.
//!
//! A node runs the program that the bank's last switch names, or a later release. One that lacks that program goes on with its own
//! and raises an alarm, since a restored bank may have no copy of it. But no release opens data that a later one has run on.

use super::staged::{self, OwnProgram, Places, Programs, own_release};
use crate::logs;
use anyhow::{Context, Error, Result, ensure};
use std::cell::Cell;
use std::ffi::OsStr;
use std::fs::File;
use std::net::TcpListener;
use std::os::fd::{AsFd, OwnedFd};
use std::process::Command;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tallow_http::Handover;
use tallow_protocol::{Fingerprint, Metrics, Role, Stoppage, Switch};
use tallow_runtime::monitor::Balancers;
use tallow_runtime::{Remote, Summons, wire_version};
use tallow_setup::{Bundle, program};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Tells the next program that its standard output is the gateway's port, or a file with the signer's keys. No other descriptor
/// can be taken up in safe code.
const PORT_ON_STDOUT: &str = "TALLOW_PORT_ON_STDOUT";
/// How long a signer waits for gateways that go on calling it. Stores and sequencers wait twice as long for signers.
const CALLERS_WAIT_MAX: Duration = Handover::DRAIN_MAX.saturating_add(Duration::from_secs(5));
/// How long a node goes on once a peer has switched out of turn. Its work may need that peer, and all clients wait meanwhile.
const LEFT_BEHIND_MAX: Duration = Duration::from_secs(3);
/// A store that has saved its memory in this time has no log to read again. Stopping it by force is safe.
const STORE_STOP_MAX: Duration = Duration::from_millis(300);
/// A gateway lets its clients in after this long even if the bank is not back, so that they are told why.
const HOLD_MAX: Duration = Duration::from_secs(50);
/// `tallow upgrade` commits its switch within this time of its last check. A node that switches later does so alone.
const TOGETHER_MAX: Duration = Duration::from_secs(30);
/// How often a node tries again a program that it is to run, and that has failed its check.
const RETRY_EVERY: Duration = Duration::from_secs(10);
/// The sample of a node that does not run the program that it should.
pub const OVERDUE: &str = "tallow_program_overdue 1";

#[derive(Clone)]
pub struct Upgrade {
    bundle: Bundle,
    places: Places,
    remote: Remote,
    summons: watch::Receiver<Summons>,
    programs: watch::Receiver<Programs>,
    round: Arc<AtomicU64>,
    /// When an operator last asked for a fresh check.
    asked_at: Rc<Cell<Option<Instant>>>,
    pub handover: Arc<Handover>,
    has_inherited: bool,
    /// The keys that a signer's last program has passed on, and then those that this one is to pass on.
    pub keys: Rc<Cell<Option<OwnedFd>>>,
}

impl Upgrade {
    /// If the node has switched to another program, it runs that, and does not return. Call it before any data is opened.
    pub fn begin(
        bundle: &Bundle,
        places: Places,
        remote: &Remote,
        can_restart: impl Fn() -> Result<()> + Send + 'static,
    ) -> Result<Self> {
        let (own, passed_on) = (OwnProgram::open()?, inherited().context("cannot take over from the last program")?);
        let last = program::read_switch(&bundle.settings.data_dir, bundle.genesis.charter.bank);
        let last =
            last.inspect_err(|error| tracing::warn!(%error, "cannot read which program to run; the log will tell"));
        if let Ok(Some(switch @ Switch { to: program, release, .. })) = last {
            let path = places.path_of(program);
            if !switch.yields_to(own_release()) && own.fingerprint() != Some(program) && program::is_at(&path, program)
            {
                if release == own_release() {
                    tracing::error!(%program, "passing over the installed build for the bank's; to change builds, run `tallow upgrade`");
                } else {
                    tracing::warn!(%program, %release, "the installed release is older, so it runs the one in its bundle or image");
                }
                return Err(exec(path.as_os_str(), passed_on));
            }
            ensure!(
                own_release().covers(release),
                "a later release, {release} with wire version {}, has run on its data; install that, or copy its bundle with the \
                 program {program}",
                release.wire
            );
            remote.switching.learn(switch);
        }
        let (summons, heard, round) =
            (remote.switching.summons(), remote.switching.summons(), Arc::<AtomicU64>::default());
        let is_wanted = move || heard.borrow().switch.is_some();
        let programs = staged::watch(places.clone(), own, round.clone(), is_wanted, can_restart)?;
        let (port, keys) = match bundle.member.role {
            Role::Signer => (None, passed_on),
            _ => (passed_on.map(TcpListener::from), None),
        };
        let (has_inherited, handover) = (port.is_some(), port.map(Handover::inherit).unwrap_or_default().into());
        let (bundle, remote) = (bundle.clone(), remote.clone());
        Ok(Self {
            bundle,
            places,
            remote,
            summons,
            programs,
            round,
            asked_at: Rc::default(),
            handover,
            has_inherited,
            keys: Rc::new(keys.into()),
        })
    }

    /// Has every staged program checked afresh, and returns the [round](Programs::round) in which that is done.
    pub fn recheck(&self) -> u64 {
        self.asked_at.set(Some(Instant::now()));
        self.round.fetch_add(1, Relaxed) + 1
    }

    pub fn report(&self, metrics: &mut Metrics) {
        let (summons, programs) = (self.summons.borrow(), self.programs.borrow());
        let is_overdue =
            summons.switch.as_ref().is_some_and(|it| matches!(choose(it, &programs), Duty::Run | Duty::Await));
        let help = "Whether it has yet to run the program that the bank has switched to.";
        metrics.gauge("program_overdue", help, is_overdue.into());
        programs.add_to(metrics);
    }

    /// Has a gateway that has inherited its port keep clients waiting until each of its threads can serve them.
    pub fn release_when_ready(&self, threads: usize, balancers: Balancers) {
        if !self.has_inherited {
            return;
        }
        let (remote, handover) = (self.remote.clone(), self.handover.clone());
        balancers.set_holding(true);
        tokio::task::spawn_local(async move {
            let is_ready = async || {
                let reports = remote.reports().await.unwrap_or_default();
                reports
                    .iter()
                    .filter(|it| it.ready && !matches!(it.stoppage, Some(Stoppage::NoStore | Stoppage::StuckDisk)))
                    .count()
                    == threads
            };
            _ = timeout(HOLD_MAX, async {
                while !is_ready().await {
                    sleep(Duration::from_millis(10)).await;
                }
            })
            .await;
            tracing::info!("letting in the clients who waited for the upgrade");
            handover.release();
            balancers.set_holding(false);
        });
    }

    /// Waits until the node is to run a program that has passed its check, and has noted that on its disk.
    pub async fn until_due(&mut self) -> Fingerprint {
        loop {
            let (switch, programs) =
                (self.summons.borrow_and_update().switch.clone(), self.programs.borrow_and_update().clone());
            let duty = switch.map(|switch| (choose(&switch, &programs), switch));
            match &duty {
                Some((Duty::Run, switch)) => {
                    self.note(switch);
                    return switch.to;
                }
                Some((Duty::Done, switch)) => self.note(switch),
                Some((Duty::Await, Switch { to, .. })) => tracing::error!(
                    "the bank has moved to the program {to}, and this node has no such program staged that passes its check; \
                     run `tallow upgrade` again and copy its bundle, or give it an image that has the program"
                ),
                Some((Duty::None, _)) | None => {}
            }
            let has_failed = matches!(&duty, Some((Duty::Await, switch)) if programs.verdicts.contains_key(&switch.to));
            tokio::select! {
                Ok(()) = self.summons.changed() => {}
                Ok(()) = self.programs.changed() => {}
                () = sleep(RETRY_EVERY), if has_failed => {
                    self.round.fetch_add(1, Relaxed);
                }
            }
        }
    }

    /// Without the note, a restart takes the node through the installed program, until a peer or the log tells it again.
    fn note(&self, switch: &Switch) {
        let saved = program::write_switch(&self.bundle.settings.data_dir, self.bundle.genesis.charter.bank, switch);
        _ = saved.inspect_err(|error| tracing::error!(%error, "cannot save which program to run"));
    }

    /// Finishes the work of this program. `end` is that of its role.
    pub async fn wind_down(&self, next: Fingerprint, balancers: &Balancers, end: impl Future) {
        let is_alone = self.asked_at.get().is_none_or(|at| at.elapsed() > TOGETHER_MAX);
        if is_alone && self.bundle.member.role != Role::Gateway {
            // Its callers have switched already, so they will never leave. It hands over as for a restart.
            _ = timeout(LEFT_BEHIND_MAX, async { tokio::join!(self.remote.stop(), end) }).await;
            return;
        }
        if !matches!(self.programs.borrow().verdicts.get(&next), Some(Ok(next)) if next.wire > wire_version()) {
            self.remote.switching.refuse_callers();
        }
        let left_behind = async {
            _ = self.summons.clone().wait_for(|summons| summons.is_left_behind).await;
            sleep(LEFT_BEHIND_MAX).await;
        };
        tokio::select! {
            () = self.finish_work(balancers, end) => {}
            () = left_behind => tracing::warn!("its peers have switched, so it waits no longer for its last work"),
        }
    }

    async fn finish_work(&self, balancers: &Balancers, end: impl Future) {
        let (role, switching) = (self.bundle.member.role, &self.remote.switching);
        match role {
            Role::Gateway => {
                balancers.set_holding(true);
                self.handover.give_notice().await;
            }
            Role::Signer => _ = timeout(CALLERS_WAIT_MAX, switching.see_off_callers()).await,
            _ => _ = timeout(2 * CALLERS_WAIT_MAX, switching.see_off_callers()).await,
        }
        let patience = match role {
            Role::Gateway => CALLERS_WAIT_MAX,
            Role::Store => STORE_STOP_MAX,
            // A signer has no work left, and a leader nobody to hand over to.
            _ => return,
        };
        _ = timeout(patience, async { tokio::join!(self.remote.stop(), end) }).await;
    }

    /// Returns only if it fails.
    pub fn run(&self, program: Fingerprint) -> Error {
        tracing::info!(%program, "running the new program");
        exec(
            self.places.path_of(program).as_os_str(),
            self.handover.take_listener().map(OwnedFd::from).or(self.keys.take()),
        )
    }
}

/// What a switch asks of a node.
#[derive(Debug, PartialEq)]
enum Duty {
    /// It runs a later release, or has yet to read its own program.
    None,
    /// It runs that program.
    Done,
    /// It has the program, which has passed its check.
    Run,
    /// It lacks the program, or that has failed its check.
    Await,
}

fn choose(switch: &Switch, programs: &Programs) -> Duty {
    match (programs.running, programs.verdicts.get(&switch.to)) {
        (own, _) if own.is_none() || switch.yields_to(own_release()) => Duty::None,
        // A false release in the note would keep every program from starting.
        (own, Some(Ok(release))) if *release == switch.release => {
            if own == Some(switch.to) {
                Duty::Done
            } else {
                Duty::Run
            }
        }
        _ => Duty::Await,
    }
}

fn inherited() -> Result<Option<OwnedFd>> {
    if std::env::var_os(PORT_ON_STDOUT).is_none() {
        return Ok(None);
    }
    let file = std::io::stdout().as_fd().try_clone_to_owned()?;
    rustix::stdio::dup2_stdout(File::create("/dev/null")?)?;
    Ok(Some(file))
}

/// Has this process run a program with the same arguments, and pass a port or keys on to it. It returns only if that fails.
pub fn exec(program: &OsStr, file: Option<OwnedFd>) -> Error {
    let mut command = Command::new(program);
    command.args(std::env::args_os().skip(1)).env_remove(PORT_ON_STDOUT);
    if let Some(file) = file {
        command.env(PORT_ON_STDOUT, "1").stdout(file);
    }
    logs::finish();
    tallow_runtime::process::exec(&mut command).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::Hex;

    /// shift-2, shift-19
    #[test]
    fn a_node_runs_only_the_program_that_the_switch_names_unless_its_own_release_is_later() {
        let [own, patch, next, bad, absent] = [1, 2, 3, 4, 5].map(|byte| Hex([byte; 16]));
        let [earlier, same, later] = [-1, 0, 1]
            .map(|by| tallow_protocol::Release { wire: wire_version().wrapping_add_signed(by), ..own_release() });
        let verdicts = [(own, Ok(same)), (patch, Ok(same)), (next, Ok(later)), (bad, Err("no".into()))].into();
        let programs = Programs { running: Some(own), verdicts, round: 0 };
        for (to, release, duty) in [
            (own, same, Duty::Done),
            (patch, same, Duty::Run),
            (next, later, Duty::Run),
            (absent, later, Duty::Await),
            (absent, same, Duty::Await),
            (bad, later, Duty::Await),
            (patch, later, Duty::Await),
            (absent, earlier, Duty::None),
        ] {
            assert_eq!(choose(&Switch { number: 1, to, release }, &programs), duty, "{to} {release:?}");
        }
    }
}
