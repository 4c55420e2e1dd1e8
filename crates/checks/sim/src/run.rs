//! The course of one run.

use crate::faults::Nemesis;
use crate::report::require;
use crate::{Breach, ClientEvent, Report, Setup, Violation, World};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;
use tallow_protocol::Attribution;

/// Every run has at least this many faults.
const FAULTS_MIN: usize = 5;
/// How long a healed bank may take over each thing that is demanded of it.
const PATIENCE: Duration = Duration::from_secs(60);
/// How often the end of a phase is looked for.
const CHECK_EVERY: Duration = Duration::from_millis(20);

/// The parts of a run, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Anything may break. Nothing has to work, but no answer may be wrong.
    Faults,
    /// One zone is lost and the other two are healthy. Payments must clear.
    Majority,
    /// Everything is healthy. Every question must get its answer.
    Healed,
}

/// The clients of a run. They reach the bank through [`World::call`] and keep time with [`World::wake_after`].
pub trait Scenario {
    /// Whether its checks allow for [lost spends](World::lost_spends). If not, its runs have no disaster.
    const ALLOWS_FOR_LOSS: bool = false;

    /// Takes in a reply or a timer.
    fn handle(&mut self, event: ClientEvent, world: &mut World) -> Result<(), Violation>;

    /// Is told that a phase after the first has begun.
    fn enter(&mut self, phase: Phase, world: &mut World);

    /// What it still needs from the present phase. That goes on until this is `None`.
    ///
    /// Under [`Phase::Faults`] it may take any time, so it must not depend on the bank alone. In the others, a minute
    /// of simulated time is a failure.
    fn unfinished(&self, world: &World) -> Option<String>;

    /// Whether the bank is bound by its promises to hold up all of this scenario's work.
    ///
    /// If it is as [`Phase::Healed`] begins, that must end within a minute, and the scenario's own minute begins then.
    fn is_held(&self, _: &World) -> bool {
        false
    }

    /// Checks all that it was told. Unless `complete`, the run was cut short because the bank was stuck.
    fn judge(&self, world: &World, complete: bool) -> Result<(), Violation>;
}

/// Runs one seed with the scenario that `clients` makes.
pub fn run<S: Scenario>(seed: u64, clients: impl FnOnce(&mut World) -> S) -> Report {
    run_with(Setup::new(seed), clients)
}

/// Like [`run`], for a setup that has been changed.
pub fn run_with<S: Scenario>(setup: Setup, clients: impl FnOnce(&mut World) -> S) -> Report {
    let setup = Setup { disaster: setup.disaster.filter(|_| S::ALLOWS_FOR_LOSS), ..setup };
    tracing::info!("{setup:?}");
    let mut world = World::new(setup);
    let mut run = Run { nemesis: Nemesis::new(&mut world), scenario: clients(&mut world), world };
    let violation = guard(|| match run.play() {
        Ok(()) => run.scenario.judge(&run.world, true),
        // A wrong answer is the more useful finding, if there was one.
        Err(stuck) if stuck.breach == Breach::Stuck => run.scenario.judge(&run.world, false).and(Err(stuck)),
        Err(violation) => Err(violation),
    });
    Report { faults: run.nemesis.strikes, ..report(run.world, violation) }
}

/// Plays a run, in which a panic is a violation like any other.
pub(crate) fn guard(play: impl FnOnce() -> Result<(), Violation>) -> Option<Violation> {
    catch_unwind(AssertUnwindSafe(play)).map_or_else(
        |panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Some(Breach::Crashed.because(format!("panic: {}", text.unwrap_or_default())))
        },
        Result::err,
    )
}

pub(crate) fn report(mut world: World, violation: Option<Violation>) -> Report {
    world.coverage.add("log: entry lost with its leader", world.observer.tree.entries_lost() as u64);
    let changes = world.log().ledger().changes.latest.iter().map(|it| &it.attribution);
    let verbs = changes.filter(|it| it.operator == Attribution::BANK).filter_map(|it| it.change.split(' ').next());
    for path in Vec::from_iter(verbs.map(|verb| format!("healing: {verb}"))) {
        world.coverage.hit(&path);
    }
    Report {
        violation,
        fingerprint: world.fingerprint,
        elapsed: world.now(),
        spends: world.log().spends().len(),
        faults: 0,
        figures: None,
        coverage: world.coverage,
    }
}

struct Run<S> {
    world: World,
    nemesis: Nemesis,
    scenario: S,
}

impl<S: Scenario> Run<S> {
    fn play(&mut self) -> Result<(), Violation> {
        self.until(Duration::MAX, |run| {
            let early = run.world.now() < run.world.setup.faults_for || run.nemesis.strikes < FAULTS_MIN;
            (early || run.nemesis.is_disaster_due).then(String::new).or_else(|| run.scenario.unfinished(&run.world))
        })?;

        // If the other zones can do without the outcast already, it is gone before the heal reaches it.
        self.nemesis.heal(&mut self.world);
        if let Some(zone) = self.spoil_link()?.or_else(|| self.nemesis.choose_outcast(&mut self.world)) {
            let healed_at = self.world.now();
            self.until(PATIENCE, |run| {
                (!run.nemesis.can_spare(&zone, &run.world)).then(|| format!("a node outside {zone} has not recovered"))
            })?;
            let at_once = self.world.now() == healed_at;
            self.world.coverage.hit(if at_once { "run: zone lost at once" } else { "run: zone lost after recovery" });
            self.nemesis.cast_out(&zone, &mut self.world);
        }
        self.scenario.enter(Phase::Majority, &mut self.world);
        self.until(PATIENCE, |run| run.scenario.unfinished(&run.world))?;
        if self.nemesis.has_spares_left(&self.world) {
            self.lose_one_more()?;
        }

        self.nemesis.heal(&mut self.world);
        self.scenario.enter(Phase::Healed, &mut self.world);
        self.until(PATIENCE, |run| run.scenario.unfinished(&run.world).filter(|_| run.scenario.is_held(&run.world)))?;
        self.until(PATIENCE, |run| run.scenario.unfinished(&run.world).or_else(|| run.nemesis.operator.unfinished()))?;
        self.until(PATIENCE, |run| {
            let unready = run.world.ids(|member| !run.world.is_ready(member.id));
            let unready = (!unready.is_empty()).then(|| format!("nodes {unready:?} are not ready"));
            let undated = (!run.world.observer.dates.is_given).then(|| "the leader dates no locks".into());
            unready.or(undated).or_else(|| run.world.unswitched()).or_else(|| run.nemesis.rescuer.unfinished())
        })?;
        self.until(PATIENCE, |run| {
            let is_moving = run.world.log().view().placement.ranges.iter().any(|range| !range.incoming.is_empty());
            is_moving.then(|| "a move that has begun does not end".into())
        })?;
        let reached = self.world.log().head();
        self.until(PATIENCE, |run| run.world.archive_lacks(reached))?;
        self.world.check_archive()?;
        if let Some(end) = self.world.archive_end() {
            // The zone stays cut off, so another zone's sequencer must lead and archive from here on.
            self.world.cut_leader_off_from_archive();
            let is_stuck = |run: &mut Self| run.world.archive_end() == Some(end);
            self.until(PATIENCE, |run| is_stuck(run).then(|| "a leader that cannot archive keeps the lead".into()))?;
        }
        self.nemesis.operator.order_last_audit();
        self.until(PATIENCE, |run| run.nemesis.operator.unfinished())?;
        self.world.ids(|_| true).into_iter().for_each(|id| self.world.collect_counters(id));
        self.world.violation.take().map_or_else(|| self.world.observer.check_unjudged(), Err)
    }

    /// Leaves the leader with a bad link to one zone for longer than spares wait. That zone must keep a vote, since the
    /// leader's own zone, which this returns, is lost next (relay-2).
    fn spoil_link(&mut self) -> Result<Option<String>, Violation> {
        if !self.world.setup.has_bad_link || self.world.setup.disaster.is_some() {
            return Ok(None);
        }
        let mut wait = |time| {
            let until = self.world.now() + time;
            self.until(Duration::MAX, |run| (run.world.now() < until).then(String::new))
        };
        wait(Duration::from_secs(1))?;
        let until = self.world.now() + Duration::from_secs(3);
        let Some(zone) = self.nemesis.spoil_leaders_link(until, &mut self.world) else { return Ok(None) };
        self.until(Duration::MAX, |run| (run.world.now() < until).then(String::new))?;
        let voters = self.world.log().settled_voters().unwrap_or_default();
        require!(!matches!(voters.len(), 2 | 4), Stuck, "a bad link has left only the voters {voters:?}");
        Ok(Some(zone))
    }

    /// With a zone lost, four voters must be left, and payments must clear without any one of them and without an operator.
    fn lose_one_more(&mut self) -> Result<(), Violation> {
        let is_busy = |run: &Self| run.nemesis.operator.is_changing_nodes();
        self.until(PATIENCE, |run| {
            let is_due = !is_busy(run) && run.nemesis.has_spares_left(&run.world);
            (is_due && run.nemesis.four_voters(&run.world).is_none()).then(|| "the spares have no votes".into())
        })?;
        let Some(voters) = self.nemesis.four_voters(&self.world) else { return Ok(()) };
        let generations = self.world.observer.generations_ordered();
        self.nemesis.strike_one_more(&voters, &mut self.world);
        self.scenario.enter(Phase::Majority, &mut self.world);
        self.until(PATIENCE, |run| run.scenario.unfinished(&run.world))?;
        let is_unaided = self.world.observer.generations_ordered() == generations;
        require!(is_unaided, Stuck, "the bank needed an operator after a zone and one more machine");
        Ok(())
    }

    /// Runs the world until nothing is `lacking`.
    fn until(&mut self, patience: Duration, lacking: impl Fn(&mut Self) -> Option<String>) -> Result<(), Violation> {
        let began_at = self.world.now();
        while let Some(lack) = lacking(self) {
            // The time that it took to recover the bank does not count.
            if self.world.now() >= began_at.max(self.nemesis.rescuer.recovered_at).saturating_add(patience) {
                return Err(Breach::Stuck.because(format!("after {patience:?}, {lack}")));
            }
            self.world.note_absences();
            let check_at = self.world.now() + CHECK_EVERY;
            while self.world.now() < check_at {
                if let Some(event) = self.world.step() {
                    let _span = self.world.span();
                    self.scenario.handle(event, &mut self.world)?;
                }
                self.nemesis.poll(&mut self.world);
                self.world.violation.take().map_or(Ok(()), Err)?;
                if self.world.setup.disaster.is_none() {
                    self.world.observer.tree.check_single_history()?;
                }
            }
        }
        Ok(())
    }
}
