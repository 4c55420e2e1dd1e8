//! A dev bank outlives many reboots of its machine, and whoever starts it has not restored it from a backup by mistake.
//! That machine's clock is the only one there is, so `tallow dev` also takes the operator's part in telling the time.

use crate::operate::Operator;
use crate::probe;
use crate::supervisor::Supervisor;
use anyhow::Result;
use std::time::Duration;
use tallow_admin::{ConfirmDisks, ConfirmTime};
use tallow_protocol::Role;
use tallow_setup::BankFolder;

/// The supervisor tends no node meanwhile, and asks again if this runs out.
const PATIENCE: Duration = Duration::from_secs(3);

/// Tells the bank that its disks are current, if it is waiting to hear that.
pub fn answer(folder: &BankFolder, supervisor: &Supervisor) -> Result<()> {
    if is_raised(supervisor, "alarm=\"outage\"") {
        let operator = operator(folder)?;
        aside(move || operator.quietly(ConfirmDisks))?;
        eprintln!("A dev bank takes its disks as current. A real one would ask after a reboot.");
    }
    Ok(())
}

/// Tells the bank the time, if only that keeps it from making up for an outage. Any other doubt is left to its user.
pub fn tell_time(folder: &BankFolder, supervisor: &Supervisor) -> Result<()> {
    if is_raised(supervisor, "tallow_sequencer_unconfirmed_outage_seconds") {
        let operator = operator(folder)?;
        aside(move || operator.quietly(ConfirmTime::new(tallow_wallet::unix_now())))?;
        eprintln!("A dev bank takes this machine's clock as right. A real one would ask after a reboot.");
    }
    Ok(())
}

/// Whether any sequencer has a metric with this text whose value is not zero.
fn is_raised(supervisor: &Supervisor, metric: &str) -> bool {
    let sequencers = supervisor.nodes().filter(|node| node.bundle.member.role == Role::Sequencer);
    let addresses: Vec<_> = sequencers.map(|node| node.bundle.settings.metrics_listen.to_string()).collect();
    let mut pages = probe::ask(addresses.iter().map(String::as_str), "/metrics").into_iter().flatten();
    let is_raised = |line: &str| !line.starts_with('#') && line.contains(metric) && !line.ends_with(" 0");
    pages.any(|(_, page)| page.lines().any(is_raised))
}

fn operator(folder: &BankFolder) -> Result<Operator> {
    Ok(Operator { patience: PATIENCE, is_dry_run: true, ..Operator::open(folder.clone())? })
}

/// A command runs a runtime of its own, which the supervisor's thread cannot.
fn aside<T: Send + 'static>(command: impl FnOnce() -> T + Send + 'static) -> T {
    std::thread::spawn(command).join().expect("the command does not panic")
}
