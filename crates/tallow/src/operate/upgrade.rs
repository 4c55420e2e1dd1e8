//! `tallow upgrade`.
//!
//! It follows the nodes by their metrics, which it can still read once they speak another wire version.

use super::{Operator, status};
use crate::node::Programs;
use crate::probe::{self, Readiness};
use crate::terminal::{Folder, print};
use anyhow::{Result, anyhow, bail, ensure};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};
use tallow_admin::{Change, Health, ReadView};
use tallow_protocol::{Fingerprint, Role, Switch};
use tallow_runtime::VersionConflict;
use tallow_setup::PlannedNode;

const OTHER_RELEASE: &str = "the nodes run a different release; run the command with the `tallow` of theirs";
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A node that is silent for this long may be taken to be down.
const SILENCE_MAX: Duration = Duration::from_secs(5);

#[derive(Debug, clap::Args)]
pub struct Options {
    #[command(flatten)]
    bank: Folder,
    /// The new `tallow`. Run this command with the one that the bank runs now
    program: PathBuf,
    /// How long to wait for the bundles to be copied, and then for the nodes to come back
    #[arg(long, value_name = "TIME", default_value = "10min", value_parser = tallow_time::parse_duration)]
    patience: Duration,
}

pub fn run(Options { bank, program: path, patience }: Options) -> Result<()> {
    let operator = Operator::open(bank.open()?)?;
    let Operator { folder, plan, .. } = &operator;
    ensure!(folder.role() != Role::Auditor, "auditor/ is not enough for this, which takes operator/ or admin/");
    let view = unless_switched(operator.run(ReadView));
    let view = view.map_err(|error| if error.is::<VersionConflict>() { anyhow!(OTHER_RELEASE) } else { error })?;
    for member in view.iter().flat_map(|view| &view.members) {
        let has_bundle = plan.node(&member.name).is_some_and(|node| folder.bundle_path(node).exists());
        ensure!(
            has_bundle,
            "{} is missing from bank.toml or machines/; run this where `tallow apply` is run",
            member.name
        );
    }
    let roster = view.as_ref().map_or_else(|| operator.roster(), |view| Ok(view.members.clone()))?;
    let nodes = plan.nodes.iter().filter(|node| roster.iter().any(|member| member.name == node.name)).collect();
    let mut upgrade = Upgrade { operator: &operator, program: folder.stage(&path)?, nodes, patience };
    let program = upgrade.program;

    if let Some(view) = view {
        let present = Vec::from_iter(view.controls.switch.map(|last| last.to));
        folder.unstage_all_but(&[&present[..], &[program]].concat())?;
        print(format_args!(
            "The program {program} is in the bundles. Copy machines/ to the machines; each node checks it."
        ))?;
        let from = upgrade.await_checks().inspect_err(|_| _ = folder.unstage_all_but(&present))?;
        // A log that has lost its end may have lost a switch too, and the time is past that one's number.
        let number = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        unless_switched(operator.run(Change::Switch(Switch { number, from, to: program })))?;
    } else {
        let running: Vec<_> = upgrade.look().into_iter().filter_map(|(_, programs)| Some(programs?.running)).collect();
        ensure!(running.is_empty() || running.contains(&Some(program)), OTHER_RELEASE);
    }
    upgrade.await_return()?;
    print(format_args!(
        "{} nodes run the new program. Now install it as `tallow`, here and on every machine.",
        upgrade.nodes.len()
    ))
}

/// A bank that speaks a newer version has made its switch, in this run or in one that was interrupted.
fn unless_switched<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if error.downcast_ref().copied().and_then(VersionConflict::newer).is_some() => Ok(None),
        outcome => outcome.map(Some),
    }
}

struct Upgrade<'a> {
    operator: &'a Operator,
    program: Fingerprint,
    /// The members, less any that have turned out to be down.
    nodes: Vec<&'a PlannedNode>,
    patience: Duration,
}

impl<'a> Upgrade<'a> {
    fn look(&self) -> Vec<(&'a str, Option<Programs>)> {
        let pages = probe::ask(self.nodes.iter().map(|node| node.metrics_address.as_str()), "/metrics");
        let read = |page: Option<(u16, String)>| page.filter(|page| page.0 == 200).map(|page| Programs::parse(&page.1));
        self.nodes.iter().map(|node| node.name.as_str()).zip(pages.into_iter().map(read)).collect()
    }

    /// Waits until the program has passed its check on every node that is up, and returns what those run.
    fn await_checks(&mut self) -> Result<BTreeSet<Fingerprint>> {
        let mut wait = Wait::new("the program to reach", self.patience);
        let (mut was_silent, mut silent_since) = (Vec::new(), Instant::now());
        loop {
            let (mut running, mut lacking, mut silent) = (BTreeSet::new(), Vec::new(), Vec::new());
            for (name, programs) in self.look() {
                match programs.as_ref().map(|it| (it.running, it.staged.get(&self.program))) {
                    None => silent.push(name),
                    Some((_, Some(Err(fault)))) => {
                        bail!("the program has failed its check on {name}, so no node was switched: {fault}")
                    }
                    Some((Some(own), verdict)) if verdict.is_some() || own == self.program => _ = running.insert(own),
                    Some(_) => lacking.push(name),
                }
            }
            if silent != was_silent {
                (was_silent, silent_since) = (silent.clone(), Instant::now());
            }
            if lacking.is_empty()
                && (silent.is_empty() || silent_since.elapsed() > SILENCE_MAX && self.can_spare(&silent)?)
            {
                self.nodes.retain(|node| !silent.contains(&node.name.as_str()));
                return Ok(running);
            }
            wait.pause(&[lacking, silent].concat())?;
        }
    }

    /// Whether these nodes are down, rather than out of this computer's reach. It fails if the rest could not restart without them.
    fn can_spare(&self, silent: &[&str]) -> Result<bool> {
        let (Ok(report), names) = (status::look(self.operator), silent.join(", ")) else { return Ok(false) };
        let absent = || report.nodes.iter().filter(|node| silent.contains(&node.name.as_str()));
        if absent().any(|node| node.health != Health::Down) {
            return Ok(false);
        }
        let Some(zone) = report.zones.iter().find(|zone| absent().all(|node| node.zone == zone.name)) else {
            bail!("no node was switched, since that takes two whole zones, and these are down: {names}")
        };
        if !zone.survives_loss {
            return Ok(false);
        }
        eprintln!("warning: these are down, and switch when they come back with the program in their bundles: {names}");
        Ok(true)
    }

    fn await_return(&self) -> Result<()> {
        let mut wait = Wait::new("the program to run on", self.patience);
        loop {
            let programs = self.look();
            let readiness = probe::readiness(self.nodes.iter().map(|node| node.metrics_address.as_str()));
            let behind = programs.into_iter().zip(readiness).filter_map(|((name, programs), (readiness, _))| {
                let is_up = matches!(readiness, Readiness::Ready | Readiness::Stopped);
                (!is_up || programs.and_then(|it| it.running) != Some(self.program)).then_some(name)
            });
            match behind.collect::<Vec<_>>() {
                behind if behind.is_empty() => return Ok(()),
                behind => wait.pause(&behind)?,
            }
        }
    }
}

/// Paces a loop, says for which nodes it waits, and ends it in time.
struct Wait {
    what: &'static str,
    patience: Duration,
    began: Instant,
    shown: (String, Instant),
}

impl Wait {
    const SHOW_EVERY: Duration = Duration::from_secs(3);

    fn new(what: &'static str, patience: Duration) -> Self {
        Self { what, patience, began: Instant::now(), shown: (String::new(), Instant::now()) }
    }

    fn pause(&mut self, nodes: &[&str]) -> Result<()> {
        let text = format!("waiting for {} {}", self.what, nodes.join(", "));
        ensure!(self.began.elapsed() < self.patience, "no progress while {text}; it is safe to run this again");
        if text != self.shown.0 && self.shown.1.elapsed() > Self::SHOW_EVERY {
            eprintln!("  {text}");
            self.shown = (text, Instant::now());
        }
        std::thread::sleep(LOOK_EVERY);
        Ok(())
    }
}
