//! Moves log time, which opens locks and expires keysets, as far as the [`timekeeper`] allows.

use super::timekeeper::{
    self, CONFIRMATION_GAP_MAX, Doubt, Judgement, OUTAGE_MAX, Reading, Readings, SECOND, TOLERANCE, signed,
};
use crate::Context;
use crate::archive_clock::ArchiveClock;
use crate::group::{Group, membership};
use std::time::Duration;
use tallow_protocol::{Command, Ledger, Timekeeping, Timestamp, View, format_time};

/// The log grows at least this often, so that every position that anyone waits for is passed in the end.
const TICK: Duration = Duration::from_secs(1);
/// A busy leader has far more turns than the clocks need.
const LOOK_PERIOD: Duration = Duration::from_millis(5);
/// Log time takes steps at least this far apart,
const STEP_PERIOD: Duration = Duration::from_millis(100);
/// and opens at most this many epochs in each, since every signer must derive their keys.
const STEP_EPOCHS_MAX: u64 = 4;
/// Log time goes back if it is this far beyond a quorum's clocks. If it is less, it waits for them.
const LEAD_MAX: i64 = 10 * SECOND;

/// The latest second that the wall clocks of a quorum have shown. Adding the age of each reading would let our own
/// clock, if it ran fast, speak for every peer.
fn agreed(group: &Group, cx: &Context) -> Option<Timestamp> {
    let wall = |voter| group.clocks(voter, cx).map(|(clocks, _)| clocks.wall_millis / 1000);
    membership::quorum_value(&group.state().membership, wall)
}

/// The sequencers' clocks as of now. Anchors need that, or each would be off by the age of its reading.
fn read<'a>(group: &'a Group, cx: &Context) -> Option<Readings<'a>> {
    let sequencers = group.state().view().members_with(tallow_protocol::Role::Sequencer).map(|member| member.id);
    Readings::new(&group.state().membership, sequencers, |node| {
        let (mut clocks, age) = group.clocks(node, cx)?;
        let age = age.as_millis() as u64;
        clocks.uptime.millis = clocks.uptime.millis.saturating_add(age);
        Some(Reading { wall: signed(clocks.wall_millis.saturating_add(age)), uptime: clocks.uptime })
    })
}

fn judge(ledger: &Ledger, readings: &Readings) -> Judgement {
    timekeeper::judge(&ledger.timekeeping, readings, ledger.view.time, ledger.totals.is_empty())
}

fn millis(time: Timestamp) -> i64 {
    signed(time.saturating_mul(1000))
}

fn seconds(millis: i64) -> Timestamp {
    (millis / SECOND).try_into().unwrap_or(0)
}

#[derive(Debug)]
pub(super) struct Pace {
    ticked_at: Duration,
    look_at: Duration,
    /// How far log time could have got by now in a history that had no outage. Our clock stands in for a quorum's at first.
    pub reachable: Timestamp,
    /// The wall clocks' time when this leader first heard them, or less if they have gone back. A lost history ended before
    /// then. It may have got that far even if no uptime here bears it out, since an operator may have confirmed its time.
    led_from: Timestamp,
}

impl Pace {
    pub fn new(group: &Group, cx: &Context) -> Self {
        let reachable = read(group, cx).map_or(cx.wall_clock.as_secs(), |readings| seconds(readings.wall_max()));
        Self { ticked_at: cx.now, look_at: cx.now, reachable, led_from: Timestamp::MAX }
    }

    /// The commands to append now to a log that ends in this state.
    pub fn tick(&mut self, ledger: &Ledger, clock: &mut ArchiveClock, group: &Group, cx: &Context) -> Vec<Command> {
        let (mut commands, time, waited) = (Vec::new(), ledger.view.time, cx.now - self.ticked_at);
        if cx.now >= self.look_at
            && let Some(mut readings) = read(group, cx)
        {
            self.look_at = cx.now + LOOK_PERIOD;
            readings.independent = clock.take_time(cx.now).map(millis);
            let Judgement { timekeeping, limit, .. } = judge(ledger, &readings);
            // Locks are dated from the present, not from log time, so one slow clock only opens them late.
            let limit = limit.min(readings.wall_earliest());
            let due = agreed(group, cx).unwrap_or(0).min(seconds(limit));
            let next = due.min(step_end(&ledger.view));
            self.led_from = self.led_from.min(seconds(readings.wall));
            self.reachable =
                if timekeeping.outage.is_some() { seconds(readings.wall_max()) } else { due.max(self.led_from) };
            let is_regained = ledger.may_lack_time() && timekeeping.outage.is_none() && self.reachable <= time;
            // A log time that was never measured gets no benefit of the doubt.
            let lead_max = if ledger.timekeeping.anchors.is_empty() { SECOND } else { LEAD_MAX };
            // Log time is never ahead of the anchors at any position, since that would pass for a reboot.
            commands.extend((timekeeping != ledger.timekeeping).then(|| Command::Timekeeping(Box::new(timekeeping))));
            if millis(time) > readings.wall_max() + lead_max {
                tracing::warn!(from = time, to = seconds(readings.wall_max()), "log time is ahead of the clocks");
                commands.insert(0, Command::Rewind(seconds(readings.wall_max())));
                if ledger.is_time_binding() && time > ledger.furthest_time {
                    commands.insert(0, Command::FurthestTime(time));
                }
            } else if next > time && waited >= STEP_PERIOD {
                commands.extend(ledger.lacks_daybook_at(next).then_some(Command::OpenDaybook));
                let is_freeze_new = ledger.view.is_frozen() && !ledger.view.controls.inherits_freezes;
                commands.extend(is_freeze_new.then_some(Command::InheritFreezes));
                commands.push(Command::Time(next));
            }
            commands.extend(is_regained.then_some(Command::TimeRegained));
        }
        // An idle tick is a little late, so that it does not come just before the clocks turn.
        if commands.is_empty() && (waited > TICK + TICK / 4 || group.has_new_peer()) {
            commands.push(Command::Time(time));
        }
        if !commands.is_empty() {
            self.ticked_at = cx.now;
        }
        commands
    }
}

/// The furthest that one step may go. It counts from the epochs, because after a rewind they are open already.
fn step_end(view: &View) -> Timestamp {
    view.active_epoch().ends_at.saturating_add(view.terms.schedule.active.saturating_mul(STEP_EPOCHS_MAX - 1))
}

/// The command that makes an operator's reading the measured time, if the wall clocks agree with it. Log time then passes
/// neither, so it goes ahead only if both are wrong. It returns `None` until a quorum's clocks have been heard.
pub(crate) fn confirm(time: Timestamp, view: &View, group: &Group, cx: &Context) -> Option<Result<Command, String>> {
    let readings = read(group, cx)?;
    let gap = readings.wall - millis(time);
    if gap.abs() > CONFIRMATION_GAP_MAX {
        let side = if gap > 0 { "ahead of" } else { "behind" };
        return Some(Err(format!(
            "the sequencers' clocks are {} {side} that time; give the present time in UTC, or mend the clocks",
            span(gap.abs())
        )));
    }
    // An anchor that is behind log time would pass for a reboot.
    let measured = millis(time).max(millis(view.time).min(readings.wall));
    let timekeeping = Timekeeping { anchors: readings.anchors(measured), ..Timekeeping::default() };
    Some(Ok(Command::Timekeeping(Box::new(timekeeping))))
}

/// The time from which a lock must be dated, unless that is in doubt. It is given even while log time agrees with it,
/// since log time can go back.
pub(crate) fn present(group: &Group, cx: &Context) -> Option<Timestamp> {
    judge(&group.state().ledger, &read(group, cx)?).present.map(seconds)
}

/// Whether log time has yet to make up for a loss, or for an outage that may have been a restore, in which epochs would
/// have opened.
pub(crate) fn may_lack_epochs(view: &View, group: &Group, cx: &Context) -> bool {
    let Some(readings) = read(group, cx) else { return view.may_lack_epochs_at(cx.wall_clock.as_secs()) };
    let ledger = &group.state().ledger;
    view.may_lack_epochs_at(seconds(readings.wall))
        && (ledger.may_lack_time() || judge(ledger, &readings).timekeeping.outage.is_some())
}

/// What operators should know about the clocks.
#[derive(Debug, Default)]
pub(crate) struct Report {
    /// This machine's wall clock differs from the others'.
    pub clock: Option<String>,
    /// Log time differs from the wall clocks, and that will mend itself.
    pub log_time: Option<String>,
    /// The bank cannot tell what time it is until the clocks are mended or confirmed.
    pub time_in_doubt: Option<String>,
    /// The length of an outage that only lacks the word of an independent clock, or else zero.
    pub unconfirmed_seconds: u64,
}

impl Report {
    pub fn new(clock: &ArchiveClock, group: &Group, cx: &Context) -> Self {
        const ADVICE: &str = "Mend the clocks, or if they are right, run `tallow confirm-time`";
        let (Some(readings), ledger) = (read(group, cx), &group.state().ledger) else { return Self::default() };
        let apart = |time: i64, what| {
            let gap = (readings.wall - time).abs();
            (gap > TOLERANCE).then(|| format!("{what} is {} from the time that the voters agree on", span(gap)))
        };
        let mut report = Self { clock: apart(millis(cx.wall_clock.as_secs()), "its clock"), ..Self::default() };
        let Judgement { doubt, present, .. } = judge(ledger, &readings);
        let doubt = match doubt {
            Some(Doubt::CatchingUp { gap, remaining }) if gap > TOLERANCE => {
                let (gap, remaining) = (span(gap), span(remaining));
                let locks =
                    if present.is_none() { "Wallets make no locks in the first minutes after a boot. " } else { "" };
                report.log_time = Some(format!(
                    "log time is {gap} behind after an outage, and catches up by itself within {remaining}. \
                     {locks}If the clocks are right, `tallow confirm-time` ends the wait"
                ));
                return report;
            }
            None | Some(Doubt::CatchingUp { .. }) => {
                report.time_in_doubt = present.is_none().then(|| {
                    format!(
                        "the sequencers that are heard differ on the time, so wallets make no locks. \
                         Start any that is down. {ADVICE}"
                    )
                });
                report.log_time = apart(millis(ledger.view.time), "log time").or_else(|| {
                    (millis(ledger.furthest_time) > readings.wall + TOLERANCE).then(|| {
                        let furthest = format_time(ledger.furthest_time);
                        format!("log time has gone back from {furthest}, so no sale clears that expires before then")
                    })
                });
                return report;
            }
            Some(Doubt::Outage(gap)) if gap > OUTAGE_MAX => {
                format!("the clocks say that the bank was down for {}, too long to take on trust", span(gap))
            }
            Some(Doubt::Outage(gap)) => format!("not every clock confirms that the bank was down for {}", span(gap)),
            Some(Doubt::Unconfirmed(gap)) => {
                report.unconfirmed_seconds = seconds(gap);
                report.time_in_doubt = Some(format!(
                    "the clocks say that the bank was down for {}, but {}. Log time stays behind, and wallets make no \
                     locks. {ADVICE}",
                    span(gap),
                    clock.describe()
                ));
                return report;
            }
            Some(Doubt::JumpedAhead(gap)) => format!("the clocks are {} ahead of the measured time", span(gap)),
            Some(Doubt::JumpedBack(gap)) => format!("the clocks are {} behind the measured time", span(gap)),
        };
        report.time_in_doubt =
            Some(format!("{doubt}, so log time keeps to the earlier of the two, and wallets make no locks. {ADVICE}"));
        report
    }
}

/// A length of time for people, to the nearest whole unit.
fn span(millis: i64) -> String {
    let units = [(86_400 * SECOND, "days"), (3600 * SECOND, "hours"), (60 * SECOND, "minutes")];
    let (size, name) = units.into_iter().find(|(size, _)| millis >= 2 * size).unwrap_or((SECOND, "seconds"));
    format!("{} {name}", (millis + size / 2) / size)
}
