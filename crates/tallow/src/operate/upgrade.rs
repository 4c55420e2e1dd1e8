//! `tallow upgrade`.
//!
//! It follows the nodes by their metrics, which it can still read once they speak another wire version.

use super::presence::{self, Node, Presence};
use super::{Operator, status};
use crate::node::{Programs, own_path};
use crate::probe::{self, Readiness};
use crate::terminal::{Folder, print};
use anyhow::{Context, Result, anyhow, bail, ensure};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};
use tallow_admin::{Change, Health, ReadArchive, ReadView};
use tallow_protocol::{Fingerprint, Member, NodeId, Release, Role, Switch, View};
use tallow_runtime::{VersionConflict, monitor};
use tallow_setup::{ArchiveAccess, Bundle, program};

const OTHER_RELEASE: &str = "the nodes run a different release; run the command with the `tallow` of theirs";
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A node that is silent for this long may be taken to be down.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// How long a verdict counts as fresh.
const VERDICT_LIFE: Duration = Duration::from_secs(20);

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
    plan.demand_choices(&folder.plan_path())?;
    let _turn = folder.lock_bundles()?;
    let view = unless_switched(operator.run(ReadView));
    let view = view.map_err(|error| if error.is::<VersionConflict>() { anyhow!(OTHER_RELEASE) } else { error })?;
    let (members, may_have_archive) = match &view {
        Some(view) => {
            let archive = operator.run(ReadArchive)?.named;
            (check_bundles(&operator, view, archive)?, archive.is_some())
        }
        None => (operator.roster()?, true),
    };
    let present = view.as_ref().and_then(|view| Some(view.controls.switch.as_ref()?.to));
    // A Secret has no room for a program, so pods find theirs in their image.
    let is_by_image = plan.kubernetes.is_some();
    let program = if is_by_image { program::fingerprint_at(&path) } else { folder.stage(&path) }?;
    let nodes = presence::planned(plan, &members);
    let mut upgrade = Upgrade { operator: &operator, program, nodes, patience };

    let is_resumed = view.is_none() || present == Some(program);
    if view.is_some() {
        if let Some(source) = present.map(|it| find_program(&operator, it)).transpose()?.flatten() {
            folder.stage(&source)?;
        }
        let present = Vec::from_iter(present);
        folder.unstage_all_but(&[&present[..], &[program]].concat())?;
        print(match is_by_image {
            true => format!("Each node checks the program {program}, once its pod has an image with that file."),
            false => {
                format!("The program {program} is in the bundles. Copy machines/ to the machines; each node checks it.")
            }
        })?;
        let release = upgrade.await_checks().inspect_err(|_| _ = folder.unstage_all_but(&present))?;
        // A log that has lost its end may have lost a switch too, and the time is past that one's number.
        let switch = Switch { number: SystemTime::UNIX_EPOCH.elapsed()?.as_secs(), to: program, release };
        let last_checked = members.iter().map(|member| member.id).fold(NodeId(0), Ord::max);
        unless_switched(operator.run(Change::Switch { switch, last_checked }))?;
    } else {
        let running: Vec<_> = upgrade.look().into_iter().filter_map(|it| Some(it.programs?.running)).collect();
        ensure!(running.is_empty() || running.contains(&Some(program)), OTHER_RELEASE);
    }
    let count = upgrade.await_return(is_resumed)?;
    if may_have_archive {
        upgrade.await_archive()?;
    }
    let there = if is_by_image { "in the image that bank.toml names" } else { "on every machine" };
    print(format_args!("{count} nodes run the new program. Now install it as `tallow`, here and {there}."))
}

/// Refuses bundles that are older than the bank, since they are about to be copied over the nodes' own. Returns their nodes.
fn check_bundles(
    Operator { folder, plan, .. }: &Operator,
    view: &View,
    archive: Option<Fingerprint>,
) -> Result<Vec<Member>> {
    let members = [&view.members[..], &view.registry.enrolled].concat();
    let mut tried = None;
    for Member { name, id, role, .. } in &members {
        let mut check = || {
            let bundle = Bundle::open(&folder.bundle_path(plan.node(name).context("it is not in bank.toml")?))?;
            ensure!(bundle.member.id == *id, "it is that of a removed node");
            let authorities = bundle.credentials()?.access().borrow().authorities.clone();
            ensure!(!view.registry.access.authorities.is_newer_than(&authorities), "its certificates are old");
            if *role == Role::Signer {
                let seeds = bundle.seeds()?;
                ensure!(view.needed_epochs().all(|epoch| seeds.contains(&epoch.seed)), "it lacks a seed");
            } else if *role != Role::Gateway && archive.is_some() {
                let access = ArchiveAccess::read(&bundle.path)?.context("it lacks the bank's archive")?;
                let own = access.open()?;
                ensure!(Some(own.fingerprint()) == archive, "it lacks the bank's archive");
                if !tried.as_ref().is_some_and(|tried| access.calls_like(tried)) {
                    super::archive_change::try_access_key(&own, plan)?;
                    tried = Some(access);
                }
            }
            Ok(())
        };
        check().with_context(|| {
            format!("nothing was changed; run this beside the newest bank.toml and machines/, since the bundle of {name} is unfit")
        })?;
    }
    Ok(members)
}

/// Finds the file of the program that the bank has switched to, for new bundles. The machines may not have it installed yet, and a
/// copy of bundles without it would then delete their only one. It is not needed once no node runs it, or on Kubernetes.
pub fn find_program(Operator { folder, plan, .. }: &Operator, wanted: Fingerprint) -> Result<Option<PathBuf>> {
    if plan.kubernetes.is_some() {
        return Ok(None);
    }
    let staged = folder.bundle_paths().unwrap_or_default().into_iter().map(|bundle| program::path_in(&bundle, wanted));
    let found = staged.chain([own_path()]).find(|path| program::is_at(path, wanted));
    let runs_it = |page: &String| Programs::parse(page).running == Some(wanted);
    ensure!(
        found.is_some() || !presence::metrics(plan.nodes.iter()).iter().flatten().any(runs_it),
        "machines/ lacks the program {wanted}, which the bank runs, so no bundle was written; run this with that program, which is in \
         each node's bundle"
    );
    Ok(found)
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
    nodes: Vec<Node<'a>>,
    patience: Duration,
}

/// What one look shows of a node.
struct Sight<'a> {
    node: Node<'a>,
    programs: Option<Programs>,
    /// Whether neither this computer nor any peer hears it.
    is_silent: bool,
}

/// The nodes that were silent at the last look, and since when just those have been.
struct Silence<'a>(Vec<&'a str>, Instant);

impl<'a> Silence<'a> {
    fn new() -> Self {
        Self(Vec::new(), Instant::now())
    }

    /// Notes a look. Returns the silent nodes, and whether they have been so for long enough to be taken for down.
    fn note(&mut self, sights: &[Sight<'a>]) -> (Vec<&'a str>, bool) {
        let silent = Vec::from_iter(sights.iter().filter(|it| it.is_silent).map(|it| it.node.1.name.as_str()));
        if silent != self.0 {
            *self = Self(silent.clone(), Instant::now());
        }
        (silent, self.1.elapsed() > SILENCE_MAX)
    }
}

impl<'a> Upgrade<'a> {
    fn addresses(&self) -> impl Iterator<Item = &'a str> {
        self.nodes.iter().map(|(_, node)| node.metrics_address.as_str())
    }

    fn look(&self) -> Vec<Sight<'a>> {
        let sight = |(&node, presence)| match presence {
            Presence::Up(page) => Sight { node, programs: Some(Programs::parse(&page)), is_silent: false },
            other => Sight { node, programs: None, is_silent: matches!(other, Presence::Silent) },
        };
        self.nodes.iter().zip(presence::look(&self.nodes)).map(sight).collect()
    }

    /// Waits until the program has passed its check on every node that is up, and returns its release.
    ///
    /// A node's files may have changed since it reached a verdict. So once the verdicts would decide, it asks for fresh ones.
    fn await_checks(&mut self) -> Result<Release> {
        let (mut wait, mut silence) = (Wait::new("the program to reach", self.patience), Silence::new());
        let (mut rounds, mut asked_at) = (BTreeMap::new(), Instant::now());
        loop {
            let sights = self.look();
            let (silent, is_long) = silence.note(&sights);
            let (mut passed, mut lacking, mut stale, mut is_doubted) = (None, Vec::new(), Vec::new(), false);
            for Sight { node: node @ (id, planned), programs, .. } in sights.into_iter().filter(|it| !it.is_silent) {
                let (name, mut programs) = (planned.name.as_str(), programs.unwrap_or_default());
                match programs.verdicts.remove(&self.program) {
                    None => lacking.push(name),
                    Some(verdict) if rounds.get(&id).is_none_or(|round| programs.round < *round) => {
                        is_doubted |= verdict.is_err();
                        stale.push(node);
                    }
                    Some(Ok(release)) => passed = Some(release),
                    Some(Err(fault)) => {
                        bail!("the program has failed its check on {name}, so no node was switched: {fault}")
                    }
                }
            }
            if asked_at.elapsed() > VERDICT_LIFE {
                (rounds, asked_at) = (BTreeMap::new(), Instant::now());
            } else if let Some(release) = passed.filter(|_| lacking.is_empty() && stale.is_empty())
                && (silent.is_empty() || is_long && self.can_spare(&silent)?)
            {
                self.nodes.retain(|(_, node)| !silent.contains(&node.name.as_str()));
                return Ok(release);
            }
            if lacking.is_empty() || is_doubted {
                let unasked = Vec::from_iter(stale.iter().filter(|(id, _)| !rounds.contains_key(id)));
                let answers =
                    probe::ask(unasked.iter().map(|(_, node)| node.metrics_address.as_str()), monitor::RECHECK);
                let numbers = answers.into_iter().map(|answer| answer?.1.parse::<u64>().ok());
                rounds.extend(unasked.iter().zip(numbers).filter_map(|((id, _), round)| Some((*id, round?))));
            }
            let stale = stale.iter().filter(|_| lacking.is_empty()).map(|(_, node)| node.name.as_str()).collect();
            wait.pause(&[lacking, stale, silent].concat())?;
        }
    }

    /// Whether these nodes are down, rather than out of this computer's reach. It fails if the rest could not restart without them.
    fn can_spare(&self, silent: &[&str]) -> Result<bool> {
        let (Ok(report), names) = (status::look(self.operator), silent.join(", ")) else { return Ok(false) };
        let absent = || report.nodes.iter().filter(|node| silent.contains(&node.name.as_str()));
        if absent().any(|node| !matches!(node.health, Health::Down | Health::Stopped)) {
            return Ok(false);
        }
        let down = || absent().filter(|node| node.health == Health::Down && !node.idle);
        let zones = Vec::from_iter(report.zones.iter().filter(|zone| down().all(|node| node.zone == zone.name)));
        ensure!(
            !zones.is_empty(),
            "no node was switched, since that takes two whole zones, and these are down: {names}"
        );
        if !zones.iter().any(|zone| zone.survives_loss) {
            return Ok(false);
        }
        warn_of_absence(silent);
        Ok(true)
    }

    /// Waits until the leader has archived all that is committed by now, if the bank has an archive.
    fn await_archive(&self) -> Result<()> {
        let mut wait = Wait::new("the archive to hold the switch, which is in effect on", self.patience);
        let sequencers = self.nodes.iter().map(|(_, node)| *node).filter(|node| node.role == Role::Sequencer);
        let value = |page: &str, name| page.lines().find_map(|line| line.strip_prefix(name)?.parse::<f64>().ok());
        let mut wanted = None;
        loop {
            let pages = Vec::from_iter(presence::metrics(sequencers.clone()).into_iter().flatten());
            // Only a leader says how far behind its archive is.
            let has_archived = |page: &String| {
                let committed = value(page, "tallow_sequencer_committed_position ");
                let ends = committed.zip(value(page, "tallow_archive_unarchived_entries "));
                ends.is_some_and(|(committed, behind)| committed - behind >= *wanted.get_or_insert(committed))
            };
            let has_none = |page: &String| value(page, "tallow_archive_configured ") == Some(0.0);
            if pages.iter().any(has_archived) || !pages.is_empty() && pages.iter().all(has_none) {
                return Ok(());
            }
            wait.pause(&Vec::from_iter(sequencers.clone().map(|node| node.name.as_str())))?;
        }
    }

    /// Returns how many nodes run the program. It does without spares that have stopped. A run that `is_resumed` does not know
    /// which nodes were down at the switch, so it also does without one zone's, and those whose work others have taken over.
    fn await_return(&self, is_resumed: bool) -> Result<usize> {
        let (mut wait, mut silence) = (Wait::new("the program to run on", self.patience), Silence::new());
        loop {
            let sights = self.look();
            let (silent, is_long) = silence.note(&sights);
            let behind =
                sights.into_iter().zip(probe::readiness(self.addresses())).filter_map(|(sight, (readiness, _))| {
                    let is_up = matches!(readiness, Readiness::Ready | Readiness::Stopped);
                    (!is_up || sight.programs.and_then(|it| it.running) != Some(self.program)).then_some(sight.node.1)
                });
            let behind = Vec::from_iter(behind);
            let needed = Vec::from_iter(behind.iter().copied().filter(|node| !node.may_stop()));
            let are_in_one_zone = || {
                let nodes = status::look(self.operator).map(|report| report.nodes).unwrap_or_default();
                let needed = needed.iter().filter(|node| !nodes.iter().any(|it| it.name == node.name && it.idle));
                BTreeSet::from_iter(needed.map(|node| &node.zone)).len() <= 1
            };
            let behind = Vec::from_iter(behind.iter().map(|node| node.name.as_str()));
            let can_do_without = || needed.is_empty() || is_resumed && are_in_one_zone();
            if is_long && !behind.is_empty() && behind == silent && can_do_without() {
                warn_of_absence(&silent);
            } else if !behind.is_empty() {
                wait.pause(&behind)?;
                continue;
            }
            return Ok(self.nodes.len() - behind.len());
        }
    }
}

fn warn_of_absence(nodes: &[&str]) {
    let names = nodes.join(", ");
    eprintln!("warning: these are down, and switch when they come back with the program in their bundles: {names}");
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
