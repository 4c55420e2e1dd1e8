//! What `tallow recover` found and did.

use crate::{LostPayouts, Raised, loss};
use serde::Serialize;
use std::fmt;
use tallow_protocol::message::sequencer_admin::Status;

const SEND_AGAIN: &str = "Have your core system send again each recent cancellation that got a 200, with `treasury cancel --again` \
                          or `\"again\": true`, and only then each recent deposit that got one. \
                          No deposit can be minted until you then run `tallow resume-mints`.";

const STILL_HELD: &str = "A loss has been accepted before, and mints are held.";

/// What may have been lost: spends that were answered and are not on record, so that their coins can be spent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Exposure {
    /// Every spend that was ever committed is on record.
    Nothing,
    /// The coins of the spends that are not on record were worth at most this much.
    AtMost(u128),
    /// There may have been any number of spends beyond those on record, or none.
    Unknown,
}

impl Exposure {
    /// Whether an operator who will bear this amount, if any, has accepted it.
    pub fn is_within(self, accepted: Option<u128>) -> bool {
        match self {
            Self::Nothing => true,
            Self::AtMost(bound) => accepted.is_some_and(|accepted| accepted >= bound),
            Self::Unknown => accepted.is_some(),
        }
    }
}

/// How a recovery ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// The bank was running, and nothing was done.
    Healthy,
    /// It was a dry run, and the real one would go ahead.
    Possible,
    /// The loss has not been accepted.
    Declined,
    /// A new generation has begun, and payments clear.
    Recovered,
    /// The bank waited only to hear that its disks are current, and payments clear.
    Resumed,
}

/// A history that has parted from the chosen one, and that no recovery has given up yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RivalHistory {
    /// The number of its generation.
    pub generation: u32,
    /// The nodes that hold it or have seen it. There are none if only the operator's folder has.
    pub holders: Vec<String>,
    /// How far it is known to reach.
    pub position: u64,
    /// Its last payout, if some node holds its books.
    pub last_payout: Option<u64>,
}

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
pub(super) fn describe_unlisted(names: &[String]) -> String {
    match names {
        [] => String::new(),
        _ => format!(
            ". Only bank.toml names {}; undo there any change that `tallow apply` has never made",
            names.join(", ")
        ),
    }
}

/// What `tallow recover` found and did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RecoveryReport {
    /// How it ended.
    pub ending: Ending,
    /// What may have been lost.
    pub loss: Exposure,
    /// Why the loss is unknown, if it is.
    pub reasons: Vec<String>,
    /// Whether nothing shows a loss, even if nothing rules one out.
    pub may_be_whole: bool,
    /// Whether the bank was clearing payments, and has been left to.
    pub is_running: bool,
    /// The other histories that are given up.
    pub rivals: Vec<RivalHistory>,
    /// The node that holds the end of the history that is kept.
    pub origin: String,
    /// The nodes that hold that history, or the start of it.
    pub followers: Vec<String>,
    /// The position at which that history ends.
    pub position: u64,
    /// The log time of its newest entry, in seconds since 1970.
    pub time: u64,
    /// When that entry was written, for people. It is later than its log time if that was behind after an outage.
    pub written_at: String,
    /// Whether one reason is that the disks may be backups, which `--disks-are-current` would answer.
    pub may_be_restored: bool,
    /// The operator's changes that the history lacks, and that are made again.
    pub changes_kept: Vec<String>,
    /// The nodes that did not answer.
    pub silent: Vec<String>,
    /// Those of them that only `bank.toml` names.
    pub unlisted: Vec<String>,
    /// The most that the coins are worth whose spends the books count, and that may be on no store.
    pub unrecorded: u128,
    /// Removed stores that did not answer or could not be used, and whose backups may hold those spends.
    pub missed: Vec<String>,
    /// The removed stores whose backups are whole, and give records to the others.
    pub backups_used: Vec<String>,
    /// The removed stores whose backups are damaged or incomplete.
    pub backups_damaged: Vec<String>,
    /// The removed nodes that run, and whose history or records are taken.
    pub removed_used: Vec<String>,
    /// The stores that must copy records from their peers.
    pub refilling: Vec<String>,
    /// After an unknown loss, the number after which payouts go on.
    pub last_payout: Option<u64>,
    /// The payouts that an unknown loss takes.
    pub lost_payouts: Vec<LostPayouts>,
    /// How many payouts the core system must check after it.
    pub doubtful_payouts: usize,
    /// Whether mints wait for `tallow resume-mints`: in the leader's ledger, or else in the history to keep.
    pub mints_held: bool,
    /// What came of `--accept-loss` on a bank that was running.
    pub accepted: Option<Raised>,
    /// The bank's unit.
    pub unit: String,
}

impl RecoveryReport {
    /// Adds what the same run gave up in an earlier generation, which has taken effect.
    pub(super) fn absorb(&mut self, earlier: Self) {
        fn add<T: PartialEq>(own: &mut Vec<T>, mut earlier: Vec<T>) {
            earlier.retain(|it| !own.contains(it));
            own.splice(..0, earlier);
        }
        if self.ending != Ending::Recovered {
            *self = earlier;
            return;
        }
        (self.loss, self.unrecorded) = (self.loss.max(earlier.loss), self.unrecorded.max(earlier.unrecorded));
        self.may_be_whole &= earlier.may_be_whole;
        self.last_payout = self.last_payout.max(earlier.last_payout);
        add(&mut self.reasons, earlier.reasons);
        add(&mut self.rivals, earlier.rivals);
        add(&mut self.changes_kept, earlier.changes_kept);
        add(&mut self.missed, earlier.missed);
        add(&mut self.lost_payouts, earlier.lost_payouts);
    }

    /// For a bank that is running under this leader.
    pub(super) fn healthy(leader: String, status: &Status) -> Self {
        Self {
            ending: Ending::Healthy,
            loss: Exposure::Nothing,
            reasons: Vec::new(),
            may_be_whole: true,
            is_running: true,
            rivals: Vec::new(),
            origin: leader,
            followers: Vec::new(),
            position: status.committed,
            time: status.ledger.view.time,
            written_at: status.ledger.describe_written_at(),
            may_be_restored: false,
            changes_kept: Vec::new(),
            silent: Vec::new(),
            unlisted: Vec::new(),
            unrecorded: 0,
            missed: Vec::new(),
            backups_used: Vec::new(),
            backups_damaged: Vec::new(),
            removed_used: Vec::new(),
            refilling: Vec::new(),
            last_payout: None,
            lost_payouts: Vec::new(),
            doubtful_payouts: 0,
            mints_held: status.ledger.mint_hold.is_some(),
            accepted: None,
            unit: status.ledger.view.charter.unit.clone(),
        }
    }
}

impl fmt::Display for RecoveryReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            ending,
            loss,
            reasons,
            may_be_whole,
            is_running,
            rivals,
            origin,
            followers,
            position,
            time: _,
            written_at,
            may_be_restored,
            changes_kept,
            silent,
            unlisted,
            unrecorded,
            missed,
            backups_used,
            backups_damaged,
            removed_used,
            refilling,
            last_payout,
            lost_payouts,
            doubtful_payouts,
            mints_held,
            accepted,
            unit,
        } = self;
        if *ending == Ending::Healthy {
            write!(f, "The bank is running, at position {position}. There is nothing to recover.")?;
            accepted.iter().try_for_each(|raised| write!(f, "\n{raised}"))?;
            return if *mints_held { write!(f, "\n{STILL_HELD} {SEND_AGAIN}") } else { Ok(()) };
        }
        let which = if rivals.is_empty() { "furthest history" } else { "history to keep" };
        writeln!(f, "The {which} is on {origin}, at position {position}. Its newest entry is of {written_at}.")?;
        if !rivals.is_empty() {
            writeln!(f, "These nodes are on it: {}.", followers.join(", "))?;
        }
        rivals.iter().try_for_each(|rival| writeln!(f, "{rival}"))?;
        if !changes_kept.is_empty() {
            writeln!(f, "It lacks these changes, which a recovery keeps: {}.", changes_kept.join("; "))?;
        }
        if !silent.is_empty() {
            writeln!(f, "Not answering: {}{}.", silent.join(", "), describe_unlisted(unlisted))?;
        }
        if !refilling.is_empty() {
            writeln!(
                f,
                "Behind it, and to be refilled from their peers while payments go on: {}.",
                refilling.join(", ")
            )?;
        }
        match loss {
            Exposure::Nothing if *mints_held => writeln!(f, "{STILL_HELD} This recovery adds nothing to that loss.")?,
            Exposure::Nothing => writeln!(f, "Nothing is lost.")?,
            Exposure::AtMost(bound) => {
                writeln!(
                    f,
                    "Some spends are in the books and on no store. Coins worth at most {bound} {unit} can be spent again."
                )?;
            }
            Exposure::Unknown => {
                writeln!(f, "The loss is unknown: {}.", reasons.join("; "))?;
                if *may_be_whole {
                    writeln!(f, "No node that answers knows of a spend that is missing, so there may be none.")?;
                }
                writeln!(
                    f,
                    "The coins of any lost spend can be spent again, and payouts that your core system has not yet read may be gone."
                )?;
                writeln!(
                    f,
                    "{}{}",
                    loss::describe_uncovered(lost_payouts),
                    loss::describe_doubtful(*doubtful_payouts)
                )?;
            }
        }
        if !removed_used.is_empty() && *ending != Ending::Recovered {
            let names = removed_used.join(", ");
            writeln!(
                f,
                "It takes what {names} hold, though they have been removed. First cut off any that was stolen."
            )?;
        }
        if !backups_used.is_empty() {
            let names = backups_used.join(", ");
            writeln!(
                f,
                "The records in the backups of {names} are kept, so the real loss may be far smaller, or none."
            )?;
        }
        if !backups_damaged.is_empty() {
            let names = backups_damaged.join(", ");
            writeln!(
                f,
                "The backups of {names} are damaged or incomplete, and give only what can be read. Copy them again, or add another zone's."
            )?;
        }
        if !missed.is_empty() {
            let names = missed.join(", ");
            writeln!(
                f,
                "Records that no other store has may be on {names}. Those have been removed since, and do not answer or cannot be used."
            )?;
            if *ending != Ending::Recovered {
                writeln!(
                    f,
                    "Give the backup of each one's data folder with `--store-backup FOLDER`. To do without them, accept a loss of at least {}.",
                    unrecorded.max(&1)
                )?;
            }
        }
        if rivals.iter().any(|rival| !rival.holders.is_empty()) && !is_running && *ending != Ending::Recovered {
            writeln!(
                f,
                "A recovery erases that other history. Copy those nodes' disks first if you want a record of it."
            )?;
        }
        if *may_be_restored && *ending == Ending::Declined {
            writeln!(
                f,
                "If the bank did stop at that time and no disk was restored, run `tallow recover --disks-are-current`."
            )?;
        }
        match (ending, loss, last_payout) {
            (Ending::Declined, ..) if *is_running && rivals.is_empty() => f.write_str(
                "The bank goes on, but one sequencer stays out until it is recovered. Start any node that is down and run this \
                 again, or run `tallow recover --accept-loss AMOUNT` with the most that the bank will bear.",
            ),
            (Ending::Declined, ..) if *is_running => f.write_str(
                "The bank goes on without those nodes, and they keep their data. Copy what you need of it. To give it up and \
                 bring them back, run `tallow recover --accept-loss AMOUNT` with the most that the bank will bear.",
            ),
            (Ending::Declined, Exposure::AtMost(bound), _) => {
                write!(f, "The bank stays stopped. Start any node that is down, or run `tallow recover --accept-loss {bound}`.")
            }
            (Ending::Declined, ..) if !missed.is_empty() => f.write_str(
                "The bank stays stopped. Give those backups, or run `tallow recover --accept-loss AMOUNT`. Add `--last-payout NUMBER`, the last \
                 that your core system has saved, or payout numbers will jump ahead.",
            ),
            (Ending::Declined, ..) => f.write_str(
                "The bank stays stopped. Start any node that is down, or run `tallow recover --accept-loss AMOUNT` with the \
                 most by which keysets may be overdrawn, which may be 0. Add `--last-payout NUMBER`, the last that your core system has saved, or \
                 payout numbers will jump ahead.",
            ),
            (Ending::Recovered, _, Some(last)) => write!(f, "Payments clear again. Payouts go on after number {last}. Changes that were made from another folder may be lost too, so run any recent `freeze`, `rotate` or `apply` again. {SEND_AGAIN}"),
            (Ending::Recovered, Exposure::AtMost(_), _) => write!(f, "Payments clear again. {SEND_AGAIN}"),
            (Ending::Recovered | Ending::Resumed, ..) if *mints_held => write!(f, "Payments clear again. {SEND_AGAIN}"),
            (Ending::Recovered | Ending::Resumed, ..) => f.write_str("Payments clear again."),
            _ => f.write_str("Nothing was changed. Run it again without `--dry-run`."),
        }
    }
}
