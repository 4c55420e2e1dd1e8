//! A node's part in an upgrade: it replaces its program, and keeps its process and a gateway's port.

use super::staged::{self, OwnProgram, Programs};
use crate::logs;
use anyhow::{Context, Error, Result};
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::File;
use std::net::TcpListener;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;
use tallow_http::Handover;
use tallow_protocol::{Fingerprint, Role, Switch};
use tallow_runtime::monitor::Balancers;
use tallow_runtime::{Remote, Summons, wire_version};
use tallow_setup::{Bundle, program};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Tells the next program that its standard output is the gateway's port. No other descriptor can be taken up in safe code.
const PORT_ON_STDOUT: &str = "TALLOW_PORT_ON_STDOUT";
/// How long a signer waits for gateways that go on calling it. Stores and sequencers wait twice as long for signers.
const CALLERS_WAIT_MAX: Duration = Handover::DRAIN_MAX.saturating_add(Duration::from_secs(5));
/// How long a node goes on once a peer has switched out of turn. Its work may need that peer, and all clients wait meanwhile.
const LEFT_BEHIND_MAX: Duration = Duration::from_secs(3);
/// A store that has saved its memory in this time has no log to read again. Stopping it by force is safe.
const STORE_STOP_MAX: Duration = Duration::from_millis(300);
/// A gateway lets its clients in after this long even if the bank is not back, so that they are told why.
const HOLD_MAX: Duration = Duration::from_secs(50);

pub struct Upgrade {
    bundle: Bundle,
    remote: Remote,
    summons: watch::Receiver<Summons>,
    pub programs: watch::Receiver<Programs>,
    pub handover: Arc<Handover>,
    has_inherited: bool,
}

impl Upgrade {
    /// If this is a program that the node has left, it runs the later one, and does not return. Call it before any data is opened.
    pub fn begin(bundle: &Bundle, remote: &Remote) -> Result<Self> {
        let (own, port) = (OwnProgram::open()?, inherited_port().context("cannot take over the port")?);
        let last = program::read_switch(&bundle.settings.data_dir, bundle.genesis.charter.bank);
        let last =
            last.inspect_err(|error| tracing::warn!(%error, "cannot read which program to run; the log will tell"));
        if let Ok(Some(switch)) = last {
            let path = program::path_in(&bundle.path, switch.to);
            let is_whole = || File::open(&path).and_then(|file| program::fingerprint(&file)).ok() == Some(switch.to);
            if own.fingerprint().is_some_and(|own| switch.from.contains(&own)) && is_whole() {
                return Err(exec(path.as_os_str(), port));
            }
            remote.switching.learn(switch);
        }
        let (summons, heard) = (remote.switching.summons(), remote.switching.summons());
        let is_wanted = move || !matches!(*heard.borrow(), Summons { switch: None, newer_wire: None });
        let programs = staged::watch(bundle.path.clone(), own, is_wanted)?;
        let (has_inherited, handover) = (port.is_some(), port.map(Handover::inherit).unwrap_or_default().into());
        Ok(Self { bundle: bundle.clone(), remote: remote.clone(), summons, programs, handover, has_inherited })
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
                reports.iter().filter(|it| it.ready && it.stoppage.is_none()).count() == threads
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
            let (summons, programs) =
                (self.summons.borrow_and_update().clone(), self.programs.borrow_and_update().clone());
            match choose(summons, &programs) {
                Ok(Some(switch)) => {
                    // Without the note, a restart takes it through the old program, until a peer or the log tells it again.
                    let saved = program::write_switch(
                        &self.bundle.settings.data_dir,
                        self.bundle.genesis.charter.bank,
                        &switch,
                    );
                    _ = saved.inspect_err(|error| tracing::error!(%error, "cannot save which program to run"));
                    return switch.to;
                }
                Ok(None) => {}
                Err(lack) => {
                    tracing::error!("{lack}; run `tallow upgrade` again and copy its bundle, or install that release")
                }
            }
            tokio::select! { Ok(()) = self.summons.changed() => {}, Ok(()) = self.programs.changed() => {} }
        }
    }

    /// Finishes the work of this program. `end` is that of its role.
    pub async fn wind_down(&self, next: Fingerprint, balancers: &Balancers, end: impl Future) {
        if !matches!(self.programs.borrow().staged.get(&next), Some(&Ok(wire)) if wire > wire_version()) {
            self.remote.switching.refuse_callers();
        }
        let left_behind = async {
            _ = self.summons.clone().wait_for(|summons| summons.newer_wire.is_some()).await;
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
        exec(program::path_in(&self.bundle.path, program).as_os_str(), self.handover.take_listener())
    }
}

/// The switch that a node is to make, or what it lacks for that.
fn choose(Summons { switch, newer_wire }: Summons, programs: &Programs) -> Result<Option<Switch>, String> {
    let Some(own) = programs.running else { return Ok(None) };
    let ordered = switch.as_ref().filter(|switch| switch.from.contains(&own));
    if ordered.is_some_and(|switch| matches!(programs.staged.get(&switch.to), Some(Ok(_)))) {
        return Ok(switch);
    }
    let lack =
        |what| format!("the bank has moved to {what}, and this node has no such program staged that passes its check");
    let Some(wire) = newer_wire else {
        return ordered.map_or(Ok(None), |switch| Err(lack(format!("the program {}", switch.to))));
    };
    let found = programs.staged.iter().find(|(_, verdict)| **verdict == Ok(wire));
    let (&to, _) = found.ok_or_else(|| lack(format!("wire version {wire}")))?;
    // It keeps the last number, so that the log's own switch counts once the new program can read it.
    let number = switch.as_ref().map_or(0, |last| last.number);
    Ok(Some(Switch::after(switch.as_ref(), number, &BTreeSet::from([own]), to)))
}

fn inherited_port() -> Result<Option<TcpListener>> {
    if std::env::var_os(PORT_ON_STDOUT).is_none() {
        return Ok(None);
    }
    let port = std::io::stdout().as_fd().try_clone_to_owned()?;
    rustix::stdio::dup2_stdout(File::create("/dev/null")?)?;
    Ok(Some(port.into()))
}

/// Has this process run a program with the same arguments. It returns only if that fails.
pub fn exec(program: &OsStr, port: Option<TcpListener>) -> Error {
    let mut command = Command::new(program);
    command.args(std::env::args_os().skip(1)).env_remove(PORT_ON_STDOUT);
    if let Some(port) = port {
        command.env(PORT_ON_STDOUT, "1").stdout(OwnedFd::from(port));
    }
    logs::finish();
    command.exec().into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use tallow_cashu::Hex;

    #[test]
    fn a_node_runs_only_a_program_that_has_passed_and_only_when_the_log_or_a_newer_peer_says_so() {
        let [own, good, bad, absent] = [1, 2, 3, 4].map(|byte| Hex([byte; 16]));
        let programs = Programs { running: Some(own), staged: [(good, Ok(6)), (bad, Err("no".into()))].into() };
        let chosen = |switch: Option<(Fingerprint, Fingerprint)>, newer_wire| {
            let switch = switch.map(|(from, to)| Switch { number: 1, from: [from].into(), to });
            choose(Summons { switch, newer_wire }, &programs).map(|it| it.map(|it| it.to)).map_err(drop)
        };
        assert_eq!([chosen(None, None), chosen(Some((absent, good)), None)], [Ok(None); 2]);
        assert_eq!([chosen(Some((own, good)), None), chosen(None, Some(6))], [Ok(Some(good)); 2]);
        assert_eq!(
            [chosen(Some((own, bad)), None), chosen(Some((own, absent)), None), chosen(None, Some(7))],
            [Err(()); 3]
        );
    }
}
