//! The operator who runs `tallow recover`, and who is interrupted, races a colleague, or runs it for no reason.
//!
//! While faults go on, this operator may step in at any stall. Once they have ended, it steps in only if the simulator
//! knows of a reason for the bank to stop. A bank that should carry on by itself therefore gets no help.

use crate::world::{Cut, Death};
use crate::{Breach, Dice, World};
use std::time::Duration;
use tallow_admin::{Ending, Error, Exposure, RecoverOptions, RecoveryReport};
use tallow_protocol::{Mark, NodeId, Role};

/// What the operator accepts when the loss is unknown. It is more than all the money of a run.
const UNKNOWN_LOSS: u128 = 1 << 20;
/// A bank that needs more recoveries than this in one run is not being brought back.
const RECOVERIES_MAX: usize = 12;
const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Rescuer {
    /// How many commands have begun a generation and seen payments clear.
    pub recoveries: usize,
    /// When the last of those ended.
    pub recovered_at: Duration,
    /// When a command last found or left the bank running.
    rested_at: Duration,
    /// How long a stall lasts before the operator steps in.
    patience: Duration,
    /// Whether the operator steps in while faults go on.
    is_hasty: bool,
    case: Option<Case>,
    commands: Vec<Command>,
    looks_at: Duration,
    /// While faults go on, when the operator may next answer a bank that is held.
    confirms_at: Duration,
    /// When every range last had a store that was ready, and no voter was shut out by a fork or a fence.
    served_at: Duration,
}

/// The operator runs the command again and again, until it finds or leaves the bank running.
struct Case {
    may_accept_loss: bool,
    accepted: Option<u128>,
    /// Whether the operator says that the disks are current.
    vouches: bool,
    /// Whether the operator gives the folders of removed nodes, once a loss is stated.
    gives_folders: bool,
    mishaps_left: u32,
    runs_at: Duration,
}

struct Command {
    admin: NodeId,
    options: RecoverOptions,
    /// Whether the simulator has known, ever since it began, that all history is in reach.
    is_all_in_reach: bool,
    /// The stores that the log did not list when it began, and that knew of commits which the log lacked.
    outsiders: Vec<(NodeId, Mark)>,
    /// Whether two sequencers could not know that their disks were current, at some time since it began.
    has_met_no_proof: bool,
    /// Whether some sequencer's disk had been harmed, at some time since it began.
    has_met_harm: bool,
    /// Whether a log has held a loss that another command wrote and did not get committed, at some time since it began.
    has_met_loss: bool,
    interruption: Option<Interruption>,
}

/// Some nodes stop hearing the command, and then it dies.
#[derive(Clone, Copy)]
enum Interruption {
    /// Soon after more fences than these have been sent. The steps that matter take a tenth of the command's time.
    AfterFences(u64),
    Deafen(Duration),
    Kill(Duration),
}

impl Rescuer {
    pub fn new(world: &mut World) -> Self {
        Self { patience: Duration::from_millis(world.random.u64(1500..7000)), ..Self::default() }
    }

    /// A disaster has struck.
    pub fn alert(&mut self, world: &mut World) {
        self.is_hasty = world.random.percent(60);
    }

    /// The operator will step in while faults go on.
    pub fn hurry(&mut self) {
        self.is_hasty = true;
    }

    /// What is still to be done, if anything.
    pub fn unfinished(&self) -> Option<String> {
        (self.case.is_some() || !self.commands.is_empty()).then(|| "the operator is still recovering the bank".into())
    }

    /// Every command that is running dies.
    pub fn kill_commands(&mut self, world: &World) {
        self.commands.iter_mut().for_each(|command| command.interruption = Some(Interruption::Kill(world.now())));
    }

    /// Runs the command although nothing may be wrong.
    pub fn act_on_a_whim(&mut self, world: &mut World) {
        self.open_case(world.setup.disaster.is_some(), world);
    }

    fn open_case(&mut self, may_accept_loss: bool, world: &mut World) {
        let mishaps_left = world.random.pick(&[0, 1, 1, 2]);
        self.case.get_or_insert(Case {
            may_accept_loss,
            accepted: None,
            vouches: false,
            gives_folders: world.random.percent(70),
            mishaps_left,
            runs_at: world.now(),
        });
    }

    /// `outcast` is the zone that is lost, if any.
    pub fn poll(&mut self, is_healed: bool, outcast: Option<&str>, world: &mut World) {
        let now = world.now();
        self.commands.iter_mut().for_each(|command| command.interrupt(world));
        if now < self.looks_at {
            return;
        }
        self.looks_at = now + LOOK_EVERY;
        if world.is_every_range_served()
            && !world.may_have_forked_voter(outcast)
            && !world.has_fenced_voter(outcast)
            && !world.has_rivals(outcast)
            && !world.awaits_pooling()
            && !world.has_unpooled_store(outcast)
        {
            self.served_at = now;
        }
        let is_stalled = now > world.observer.tree.grew_at.min(self.served_at).max(self.rested_at) + self.patience;
        if is_stalled && self.recoveries < RECOVERIES_MAX && !self.case.as_ref().is_some_and(|it| it.may_accept_loss) {
            let reason =
                if is_healed { world.reason_to_stop(outcast) } else { self.is_hasty.then_some("faults go on") };
            if let Some(reason) = reason {
                tracing::info!("the operator steps in at {now:?}: {reason}");
                world.coverage.hit(&format!("stopped: {reason}"));
                self.open_case(true, world);
                self.case.iter_mut().for_each(|case| case.may_accept_loss = true);
            }
        }
        // An ordinary power cut must not keep the bank from the faults that follow it.
        // An archive that has lost everything can expose no backup, so the operator's word takes its place. No loss is accepted.
        let needs_word =
            |world: &World| if is_healed { is_stalled && world.awaits_emptied_archive() } else { world.is_held() };
        if self.case.is_none() && now > self.confirms_at && needs_word(world) {
            self.open_case(false, world);
            self.case.iter_mut().for_each(|case| (case.vouches, case.mishaps_left) = (true, 0));
            self.confirms_at = now + world.random.millis(500, 3000);
        }
        for mut command in std::mem::take(&mut self.commands) {
            command.has_met_no_proof |= world.lacks_proof();
            command.has_met_harm |= world.observer.harmed_logs() > 0;
            let sequencers = world.ids(|member| member.role == Role::Sequencer);
            command.has_met_loss |=
                sequencers.iter().any(|id| world.observer.holds_loss_of_another(*id, command.admin));
            if command.options.disks_are_current && !command.options.dry_run {
                world.observer.take_word(command.admin);
            }
            command.is_all_in_reach &= world.is_all_history_in_reach();
            match world.conclusions.remove(&command.admin) {
                Some(conclusion) => {
                    self.conclude(&command, conclusion.map(|it| *it.downcast().expect("it reports")), world)
                }
                None => self.commands.push(command),
            }
        }
        if let Some(case) = self.case.as_mut().filter(|case| now >= case.runs_at) {
            let has_mishap = case.mishaps_left > 0 && world.random.percent(70);
            let is_raced = has_mishap && world.random.percent(35);
            case.mishaps_left -= u32::from(has_mishap);
            case.runs_at = if is_raced { now + world.random.millis(1, 1500) } else { Duration::MAX };
            let is_restore = world.setup.disaster == Some(crate::Disaster::RegionLost);
            // The bucket never goes back in a run that has a disaster.
            let archive_is_current = is_restore && world.log().ledger().at_risk == Some(0) && world.random.percent(70);
            world.coverage.add("recover: the archive is called current", archive_is_current.into());
            let options = RecoverOptions {
                archive_is_current,
                dry_run: world.random.percent(15),
                accepted_loss: case.accepted,
                last_payout: None,
                changes_are_current: false,
                is_drill: false,
                disks_are_current: case.vouches && !world.observer.outage.is_restore,
            };
            world.observer.outage.has_word |= options.disks_are_current && !options.dry_run;
            let interruption =
                (has_mishap && !is_raced).then_some(Interruption::AfterFences(world.observer.fences_sent));
            world.coverage.add("recover: two commands at once", self.commands.len() as u64);
            tracing::info!("the operator runs recover at {now:?}: {options:?}");
            let admin = world.administer_recovery(options, case.gives_folders && case.accepted.is_some());
            if has_mishap && world.random.percent(40) {
                hide_leader_from(admin, world);
            }
            self.commands.push(Command {
                admin,
                options,
                is_all_in_reach: world.is_all_history_in_reach(),
                outsiders: world.outsiders(),
                has_met_no_proof: world.lacks_proof(),
                has_met_harm: world.observer.harmed_logs() > 0,
                has_met_loss: false,
                interruption,
            });
        }
    }

    fn conclude(&mut self, command: &Command, result: Result<RecoveryReport, Error>, world: &mut World) {
        let now = world.now();
        tracing::info!("recover ends at {now:?}: {result:?}");
        let again_at = now + world.random.millis(10, 1000);
        let is_last = self.commands.is_empty();
        self.case.iter_mut().filter(|_| is_last).for_each(|case| case.runs_at = case.runs_at.min(again_at));
        let report = match result {
            Ok(report) => report,
            Err(error) => {
                return world.coverage.hit(match error {
                    Error::Refused(_) => "recover: refused",
                    Error::Stalled(_) => "recover: stalled",
                    Error::Interrupted => "recover: interrupted",
                });
            }
        };
        world.coverage.hit(&format!("recover: {:?}", report.ending));
        // Without two current logs, only the simulator can know that nothing was lost.
        let is_true = |reason: &String| command.has_met_harm || !reason.starts_with("two logs are lost");
        let is_fair = command.has_met_no_proof
            && report.reasons.iter().all(is_true)
            && (report.may_be_whole || command.has_met_loss && shows_no_loss(&report.reasons))
            && report.silent.is_empty();
        if command.is_all_in_reach && report.loss != Exposure::Nothing && !is_fair {
            world.fail(Breach::FalseReport.because(format!("nothing is lost, but recover says {report:?}")));
        }
        let absent = &world.observer.excuses.inquiries[&command.admin].absent;
        let overlooked =
            command.outsiders.iter().find(|(store, mark)| !absent.contains(store) && !world.log().holds(*mark));
        if let Some((store, mark)) = overlooked.filter(|_| report.ending == Ending::Healthy) {
            world.fail(
                Breach::FalseReport.because(format!("recover finds nothing wrong, but node {store} has {mark:?}")),
            );
        }
        match report.ending {
            Ending::Possible => {}
            Ending::Declined
                if report.may_be_restored
                    && !world.observer.outage.is_restore
                    && !command.options.disks_are_current =>
            {
                self.case.iter_mut().for_each(|case| case.vouches = true);
            }
            Ending::Declined => self.consider(report.loss, world),
            Ending::Recovered | Ending::Resumed if command.options.dry_run => {
                world.fail(Breach::WrongAnswer.because("a dry run recovered the bank"));
            }
            Ending::Healthy | Ending::Recovered | Ending::Resumed => {
                let is_new = report.ending == Ending::Recovered;
                self.case = None;
                self.rested_at = now;
                if is_new {
                    self.recovered_at = now;
                }
                self.recoveries += usize::from(is_new);
                world.setbacks += u32::from(is_new);
            }
        }
    }

    /// Accepts exactly the loss that was stated, though perhaps one unit less at first.
    fn consider(&mut self, loss: Exposure, world: &mut World) {
        let Some(case) = self.case.as_mut().filter(|case| case.may_accept_loss) else {
            self.case = None;
            return;
        };
        case.accepted = Some(match loss {
            Exposure::AtMost(bound) => bound.saturating_sub(world.random.percent(20).into()),
            Exposure::Nothing | Exposure::Unknown => UNKNOWN_LOSS,
        });
        world.observer.excuses.consent = world.observer.excuses.consent.max(case.accepted);
    }
}

/// Whether these reasons say only that nothing rules a loss out. A command that finds an interrupted one's loss must
/// have that accepted again, and cannot know that it was no more than such a doubt.
fn shows_no_loss(reasons: &[String]) -> bool {
    let doubts =
        ["two logs are lost or old", "too few sequencers are known to have run", "remembers an earlier recovery"];
    !reasons.is_empty() && reasons.iter().all(|reason| doubts.iter().any(|doubt| reason.contains(doubt)))
}

/// The command cannot reach the leader, so it may take a bank that is clearing payments for one that has stopped.
fn hide_leader_from(admin: NodeId, world: &mut World) {
    let (to, until) = (Vec::from_iter(world.observer.leader()), world.now() + Duration::from_secs(4));
    world.network.cuts.push(Cut { from: vec![admin], to, until, holds: false });
    world.coverage.hit("recover: cannot reach the leader");
}

impl Command {
    fn interrupt(&mut self, world: &mut World) {
        let now = world.now();
        self.interruption = match self.interruption {
            Some(Interruption::AfterFences(sent)) if world.observer.fences_sent > sent => {
                Some(Interruption::Deafen(now + world.random.millis(0, 400)))
            }
            Some(Interruption::Deafen(at)) if at <= now => {
                let (mut deaf, until) = (world.ids(|_| true), now + world.random.millis(1, 800));
                deaf.retain(|_| world.random.bool());
                world.network.cuts.push(Cut { from: vec![self.admin], to: deaf, until, holds: world.random.bool() });
                Some(Interruption::Kill(until))
            }
            Some(Interruption::Kill(at)) if at <= now => {
                world.end(self.admin, Death::Kill);
                None
            }
            waiting => waiting,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// sim-8003227
    #[test]
    fn an_interrupted_commands_loss_excuses_doubts_but_no_claim_that_something_is_missing() {
        let undone = "only sequencer-2 remembers an earlier recovery, after which payments may have cleared";
        let outage = "too few sequencers are known to have run since the newest entry";
        let unheld = "position 53 was committed, and no node holds it any more";
        let judge = |reasons: &[&str]| shows_no_loss(&Vec::from_iter(reasons.iter().map(|it| it.to_string())));
        assert_eq!([judge(&[undone, outage]), judge(&[undone, unheld]), judge(&[])], [true, false, false]);
    }
}
