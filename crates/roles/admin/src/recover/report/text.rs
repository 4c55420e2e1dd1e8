//! A report in words, for an operator who has just been woken: what happened, the one command to run, and then the rest.

use super::{Ending, RecoveryReport, RivalHistory};
use crate::loss::{self, LostPayouts};
use crate::recover::plan::{Exposure, LostKeyset};
use std::fmt;
use tallow_cashu::amount::show;

const SEND_AGAIN: &str = "Have your core system send again each recent cancellation and rejection that got a 200, with `--again` \
                          or `\"again\": true`, and only then each recent deposit, issue and redemption that got one. \
                          No deposit can be minted until you then run `tallow resume-mints`.";
const PAUSED: &str = "Payments are paused, since the loss may have undone a freeze, a revocation or a new key. Follow \"After \
    `recover`\" in docs/recovery.md, which repeats those and then runs `tallow resume payments`. In a drill, do not resume: \
    its coins would be real money, which `tallow recover --drill` rules out.";

const UNCHECKED: &str = "The stores report no loss, but the only copy of some records has not passed a recount. Keep \
    every backup until `tallow audit --recount` passes.";
const RESTORING: &str = "The stores are still reading the older keysets from the archive. Their coins and all status queries get a \
    503 until `tallow status` shows no such alarm. Leave the archive where it is until then.";
const RECOUNT_DUE: &str =
    "The books do not count all records yet, so honest spends may wait. Run `tallow audit`, which raises them.";

const STILL_HELD: &str = "A loss has been accepted before, and mints are held.";

impl fmt::Display for RivalHistory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { generation, holders, position, last_payout } = self;
        let holders = if holders.is_empty() { "this folder's seen.json".into() } else { holders.join(", ") };
        write!(f, "Another history is known to {holders}: generation {generation}, up to position {position}")?;
        last_payout.iter().try_for_each(|last| write!(f, " and payout {last}"))?;
        f.write_str(".")
    }
}

/// The way out for an operator who has planned nodes that cannot be started.
pub(in crate::recover) fn describe_unlisted(names: &[String]) -> String {
    match names {
        [] => String::new(),
        _ => format!(
            ". Only bank.toml names {}; undo there any change that `tallow apply` has never made",
            names.join(", ")
        ),
    }
}

/// A sentence about some nodes, unless there are none.
fn about(names: &[String], sentence: impl FnOnce(&str) -> String) -> Option<String> {
    (!names.is_empty()).then(|| sentence(&names.join(", ")))
}

impl RecoveryReport {
    fn is_power_cut(&self) -> bool {
        self.may_be_power_cut && self.ending == Ending::Declined
    }

    /// Whether the furthest copy is an archive that payments did not wait for. A loss is then likely, though nothing shows it.
    fn is_archive_behind(&self) -> bool {
        self.archive_at_risk.is_some_and(|at_risk| at_risk != Some(0))
    }

    /// What happened.
    fn opening(&self) -> String {
        let Self { position, written_at, .. } = self;
        match (self.ending, self.loss) {
            (Ending::Healthy, _) => format!("The bank is running, at position {position}. There is nothing to recover."),
            (Ending::Recovered | Ending::Resumed, _) if self.is_drill || self.payments_paused => "The bank is running again.".into(),
            (Ending::Recovered | Ending::Resumed, _) => "Payments clear again.".into(),
            (Ending::Possible, _) => "The bank can be recovered as you asked. Nothing was changed.".into(),
            _ if self.is_power_cut() => format!(
                "The bank is stopped because the sequencers' machines have restarted, as after a power cut. Nothing shows \
                 a loss, but disks that were restored from backups would look the same. Its newest entry is of {written_at}."
            ),
            _ if self.is_running && self.rivals.is_empty() => "The bank is running, but a node stays out until it is recovered.".into(),
            _ if self.is_running => "The bank is running, but some nodes know of spends that it may lack. They keep their data and stay out, and until it is pooled those coins can be spent again.".into(),
            (_, Exposure::AtMost(_)) => "The bank is stopped, and the records of some spends are lost.".into(),
            _ if self.is_archive_behind() && self.rivals.is_empty() => {
                format!("The bank is stopped. Its archive ends at {written_at}, and any later payment is lost.")
            }
            _ if self.may_be_whole => "The bank is stopped. No spend is known to be lost, but nothing proves that none is.".into(),
            _ if !self.rivals.is_empty() => "The bank is stopped, because its nodes hold more than one history.".into(),
            _ => "The bank is stopped, and some spends may be lost.".into(),
        }
    }

    /// The coins that a recovery strands.
    fn warnings(&self) -> impl Iterator<Item = String> {
        self.lost_keysets.iter().map(|LostKeyset { epoch, unspent }| {
            format!(
                "Another history opened a different keyset as epoch {epoch}, and only one can be kept. The recovered bank \
                 refuses that keyset's coins, worth {}, so you must repay their holders yourself. Keep a copy of that \
                 history's disks from before the recovery.",
                show(*unspent, &self.unit)
            )
        })
    }

    /// The one thing to do next, if there is any.
    fn advice(&self) -> Option<String> {
        let least = if self.missed.is_empty() { 0 } else { self.unrecorded.max(1) };
        let (condition, flags) = match (self.ending, self.loss) {
            (Ending::Possible, _) => return Some("Run the same command again without `--dry-run`.".into()),
            (Ending::Declined, _) if self.is_power_cut() => {
                ("If the bank did stop at that time, and no disk was restored".into(), "--disks-are-current".into())
            }
            (Ending::Declined, _) if !self.missed.is_empty() => (
                format!(
                    "Copy the data folder of {} here, unless the machine was stolen, and with one such flag for each",
                    self.missed.join(", ")
                ),
                "--store-backup FOLDER".into(),
            ),
            (Ending::Declined, loss) => {
                let start =
                    about(&self.wanted, |names| format!("Start {names} if you can, and run this again. Otherwise"));
                let amount = match (loss, self.archive_at_risk) {
                    (Exposure::AtMost(bound), _) => bound.to_string(),
                    (_, Some(Some(at_risk))) => at_risk.to_string(),
                    (_, Some(None)) => "AMOUNT\n\nAMOUNT is the value of all payments since the archive ends.".into(),
                    (_, None) => least.to_string(),
                };
                (start.unwrap_or("To keep every record in reach and go on".into()), format!("--accept-loss {amount}"))
            }
            _ if self.is_drill => return Some(loss::DRILL.into()),
            _ => {
                let holds = [(self.payments_paused, PAUSED), (self.mints_held, SEND_AGAIN)];
                let steps = Vec::from_iter(holds.into_iter().filter_map(|(is_held, step)| is_held.then_some(step)));
                return Some(steps.join("\n\n"));
            }
        };
        Some(format!("{condition}, run:\n\n    tallow recover {flags}"))
    }

    /// Until the loss is accepted, the end of a jump in the payouts' numbers means nothing.
    fn uncovered(&self) -> String {
        match self.lost_payouts[..] {
            [LostPayouts { first: Some(first), is_exact: false, .. }] if self.ending == Ending::Declined => {
                format!("{} The bank may have lost any payout from number {first} on.", loss::UNCOVERED)
            }
            _ => loss::describe_uncovered(&self.lost_payouts),
        }
    }

    /// What may be lost.
    fn verdict(&self) -> Vec<String> {
        match self.loss {
            Exposure::Nothing if self.is_unchecked => {
                [UNCHECKED].into_iter().chain(self.mints_held.then_some(STILL_HELD)).map(Into::into).collect()
            }
            Exposure::Nothing if self.mints_held => {
                vec![format!("{STILL_HELD} This recovery adds nothing to that loss.")]
            }
            Exposure::Nothing if self.rests_on_archive => vec![format!(
                "Nothing is lost, if the bank stopped at {}, where its archive ends. Only your word shows that.",
                self.written_at
            )],
            Exposure::Nothing => vec!["Nothing is lost.".into()],
            Exposure::AtMost(bound) => {
                let bound = show(bound, &self.unit);
                vec![format!(
                    "Some spends are in the books and on no store. Coins worth at most {bound} can be spent again."
                )]
            }
            Exposure::Unknown => {
                let mut lines = vec![format!("The loss is unknown: {}.", self.reasons.join("; "))];
                let none = "No node that answers knows of a spend that is missing, so there may be none.";
                lines.extend((self.may_be_whole && !self.is_archive_behind()).then(|| none.into()));
                lines.push("The coins of any lost spend can be spent again, and payouts that your core system has not yet read may be gone.".into());
                lines.push(self.uncovered() + &loss::describe_doubtful(self.doubtful_payouts));
                let numbers = "The amount can be raised later. Add `--last-payout NUMBER`, the last that your core system has saved, or payout numbers will jump ahead.";
                lines.extend((self.ending == Ending::Declined).then(|| numbers.into()));
                lines
            }
        }
    }

    /// Who holds what.
    fn findings(&self) -> impl Iterator<Item = String> {
        let Self { origin, position, written_at, rivals, .. } = self;
        let (is_done, has_holders) = (self.ending == Ending::Recovered, rivals.iter().any(|it| !it.holders.is_empty()));
        let which = if rivals.is_empty() { "The furthest history is" } else { "The history to keep is" };
        let lead = format!("{which} on {origin}, at position {position}. Its newest entry is of {written_at}.");
        let followers =
            about(&self.followers, |names| format!("These nodes are on it: {names}.")).filter(|_| !rivals.is_empty());
        let rest = [
            (has_holders && !is_done).then(|| "A recovery keeps their records too. Payments wait while a store on another history is read whole, unless you give it up with `--without NODE`.".into()),
            (!self.changes_kept.is_empty()).then(|| format!("It lacks these changes, which a recovery keeps: {}.", self.changes_kept.join("; "))),
            about(&self.in_force, |all| format!("Until `tallow unfreeze` or `tallow resume`, {all}.")),
            about(&self.silent, |names| format!("Not answering: {names}{}.", describe_unlisted(&self.unlisted))),
            about(&self.refilling, |names| format!("To be refilled from their peers while payments go on: {names}.")),
            about(&self.removed_used, |names| format!("It takes what {names} hold, though they have been removed. First cut off any that was stolen.")).filter(|_| !is_done),
            about(&self.removed_kept, |names| format!("These nodes were removed, but stay members since no other can take their places: {names}. Replace each with `tallow apply`.")),
            about(&self.backups_used, |names| format!("The records of {names} are kept.")),
            about(&self.backups_damaged, |names| format!("What was given of {names} is damaged or incomplete, so only what can be read is kept. Copy a backup again, or add another zone's.")),
            about(&self.missed, |names| format!("Records that no other node has may be on {names}. Those have been removed since, and do not answer or cannot be used.")),
            (!self.missed.is_empty() && !is_done).then(|| format!("To do without them, give `--accept-loss` at least {}.", self.unrecorded.max(1))),
            (self.may_be_restored && self.ending == Ending::Declined).then(|| "If no disk was restored, add `--disks-are-current`.".into()),
            self.awaits_recount.then(|| RECOUNT_DUE.into()),
            self.is_restoring.then(|| RESTORING.into()),
            self.deficit.filter(|it| *it > 0).map(|it| format!("Coins worth {} have been honoured twice, or can be. The books show that as `honoured_twice` or `deficit`.", show(it, &self.unit))),
            self.last_payout.filter(|_| is_done).map(|last| format!("Payouts go on after number {last}. Changes that were made from another folder may be lost too, so run any recent `freeze`, `rotate` or `apply` again.")),
        ];
        [lead]
            .into_iter()
            .chain(followers)
            .chain(rivals.iter().map(ToString::to_string))
            .chain(rest.into_iter().flatten())
    }
}

impl fmt::Display for RecoveryReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let details = match self.ending {
            Ending::Healthy => {
                let held = self.mints_held.then(|| STILL_HELD.into());
                self.accepted
                    .iter()
                    .map(ToString::to_string)
                    .chain(held)
                    .chain(self.awaits_recount.then(|| RECOUNT_DUE.into()))
                    .chain(self.is_restoring.then(|| RESTORING.into()))
                    .collect()
            }
            _ if self.is_power_cut() => {
                vec!["If a disk was restored, or the bank ran on after that time, do not run that. The loss is unknown then: follow \"Disks were restored\" in docs/recovery.md.".into()]
            }
            _ => {
                let raised = self.accepted.iter().filter(|it| it.after.is_some()).map(ToString::to_string);
                self.verdict().into_iter().chain(raised).chain(self.findings()).collect::<Vec<_>>()
            }
        };
        let paragraphs =
            [self.opening()].into_iter().chain(self.warnings()).chain(self.advice()).chain([details.join("\n")]);
        f.write_str(&paragraphs.filter(|it| !it.is_empty()).collect::<Vec<_>>().join("\n\n"))
    }
}
