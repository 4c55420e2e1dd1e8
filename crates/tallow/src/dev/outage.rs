//! A dev bank outlives many reboots of its machine, and whoever starts it has not restored it from a backup by mistake.

use crate::operate::Operator;
use crate::probe;
use crate::supervisor::Supervisor;
use anyhow::Result;
use std::time::Duration;
use tallow_admin::ConfirmDisks;
use tallow_protocol::Role;
use tallow_setup::BankFolder;

/// The supervisor tends no node meanwhile, and asks again if this runs out.
const PATIENCE: Duration = Duration::from_secs(3);

/// Tells the bank that its disks are current, if it is waiting to hear that.
pub fn answer(folder: &BankFolder, supervisor: &Supervisor) -> Result<()> {
    let sequencers = supervisor.nodes().filter(|node| node.bundle.member.role == Role::Sequencer);
    let addresses: Vec<_> = sequencers.map(|node| node.bundle.settings.metrics_listen.to_string()).collect();
    let mut pages = probe::ask(addresses.iter().map(String::as_str), "/metrics").into_iter().flatten();
    let is_raised = |line: &str| line.contains("alarm=\"outage\"") && line.ends_with(" 1");
    if pages.any(|(_, page)| page.lines().any(is_raised)) {
        let operator = Operator { patience: PATIENCE, is_dry_run: true, ..Operator::open(folder.clone())? };
        // A command runs a runtime of its own, which the supervisor's thread cannot.
        let command = std::thread::spawn(move || operator.quietly(ConfirmDisks));
        command.join().expect("the command does not panic")?;
        eprintln!("A dev bank takes its disks as current. A real one would ask after a reboot.");
    }
    Ok(())
}
