//! What `tallow recover` found and did.

mod text;

pub(super) use text::describe_unlisted;

use super::choose::{Choice, Doubt, Rival};
use super::plan::{Base, Exposure, LostKeyset, Numbering, Plan};
use super::survey::{Known, Silent};
use crate::{LostPayouts, Raised};
use serde::Serialize;
use tallow_protocol::message::sequencer_admin::Status;
use tallow_protocol::{EpochState, Generation, NodeId, Role, Service, Totals, View};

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

/// A history that has parted from the chosen one, and that no recovery has pooled yet.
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

/// The names of those that only `bank.toml` has.
pub(super) fn unlisted(silent: &[Silent]) -> Vec<String> {
    silent.iter().filter(|node| node.id.is_none()).map(|node| node.name.clone()).collect()
}

pub(super) fn in_force(view: &View) -> Vec<String> {
    let frozen = view.epochs.iter().filter(|epoch| epoch.frozen && epoch.state <= EpochState::Retired);
    // The report says more of the other two.
    let paused = view
        .paused
        .iter()
        .filter(|it| matches!(it, Service::Deposits | Service::Payouts))
        .map(|service| format!("{} are paused", service.name()));
    frozen.map(|epoch| format!("epoch {} is frozen", epoch.number)).chain(paused).collect()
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
    /// The other histories. The records that their holders have are kept.
    pub rivals: Vec<RivalHistory>,
    /// Their keysets that cannot be kept, and whose coins the bank will refuse.
    pub lost_keysets: Vec<LostKeyset>,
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
    /// Whether that is the only reason, as it is after a power cut.
    #[serde(skip)]
    pub may_be_power_cut: bool,
    /// The operator's changes that the history lacks, and that are made again.
    pub changes_kept: Vec<String>,
    /// The freezes and pauses with which the bank goes on, from whichever history.
    pub in_force: Vec<String>,
    /// The nodes that did not answer.
    pub silent: Vec<String>,
    /// Those of them that the operator is asked to start.
    #[serde(skip)]
    pub wanted: Vec<String>,
    /// Those of them that only `bank.toml` names.
    pub unlisted: Vec<String>,
    /// The most that the coins are worth whose spends the books count, and that may be on no store.
    pub unrecorded: u128,
    /// Removed nodes that did not answer or could not be used, and whose backups may hold those spends.
    pub missed: Vec<String>,
    /// The nodes whose folders are whole, and give records to the others.
    pub backups_used: Vec<String>,
    /// The nodes whose folders are damaged or incomplete.
    pub backups_damaged: Vec<String>,
    /// The removed nodes that run, and whose history or records are taken.
    pub removed_used: Vec<String>,
    /// The removed nodes that stay members, since no other can take their places.
    pub removed_kept: Vec<String>,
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
    /// Whether payments wait for `tallow resume payments`, in the same ledger.
    pub payments_paused: bool,
    /// Whether the bank is a restore drill, in the same ledger.
    pub is_drill: bool,
    /// Present if the archive is the furthest copy: the `at_risk` under which it was written, unless that was unlimited.
    #[serde(skip)]
    pub archive_at_risk: Option<Option<u64>>,
    /// Whether `loss` rests on the operator's word that the archive is current.
    #[serde(skip)]
    pub rests_on_archive: bool,
    /// Whether the books have yet to be raised to records that were pooled, which the next audit does.
    pub awaits_recount: bool,
    /// Whether the stores are still reading the older keysets from the archive.
    pub is_restoring: bool,
    /// Whether `loss` is nothing only on the word of stores whose records have not passed a recount since.
    pub is_unchecked: bool,
    /// The value that has been honoured twice in all, or can be, if the command has raised the books.
    pub deficit: Option<u128>,
    /// What came of `--accept-loss` in a run that found no new loss.
    pub accepted: Option<Raised>,
    /// The bank's unit.
    pub unit: String,
}

/// The silent nodes that are worth starting.
///
/// Spare signers are stopped on purpose. What a signer has seen can show a loss, but never that there is none. So they are
/// wanted only once their silence is all that keeps the loss unknown.
fn wanted<'a>(choice: &'a Choice, known: &Known) -> Vec<&'a Silent> {
    let (spares, others): (Vec<_>, Vec<_>) =
        choice.silent.iter().partition(|node| node.role == Role::Signer && known.spares.contains(&node.name));
    // A count of the records can end the doubt about damaged copies, but is not made while a node is silent.
    let is_last_doubt = choice.doubts.contains(&Doubt::Silence)
        && choice.doubts.iter().all(|doubt| matches!(doubt, Doubt::Silence | Doubt::Unreadable));
    if others.is_empty() && is_last_doubt { spares } else { others }
}

impl RecoveryReport {
    /// What a plan does.
    pub(super) fn of_plan(ending: Ending, plan: &Plan, known: &Known, numbering: Numbering) -> Self {
        let choice = &plan.choice;
        let wanted = wanted(choice, known);
        let doubts =
            Vec::from_iter(choice.doubts.iter().copied().filter(|it| *it != Doubt::Silence || !wanted.is_empty()));
        let names = |nodes: &mut dyn Iterator<Item = &NodeId>| nodes.map(|node| known.name(*node)).collect();
        let writers =
            |folders: &[NodeId]| folders.iter().map(|it| known.name(known.writer_of(*it).unwrap_or(*it))).collect();
        let reason = |doubt: &Doubt| match doubt {
            Doubt::Unheld(position) if choice.silent.is_empty() => {
                format!("position {position} was committed, and no node holds it any more")
            }
            Doubt::Unheld(position) => format!("position {position} was committed, and no node that answers holds it"),
            Doubt::WrittenTwice(position) => format!("two different entries were committed at position {position}"),
            Doubt::Rival => "another history has run, perhaps further than it is known to have".into(),
            Doubt::Undone(node) => {
                format!(
                    "only {} remembers an earlier recovery, after which payments may have cleared",
                    known.name(*node)
                )
            }
            Doubt::Damaged(position) => format!("two damaged logs may have committed position {position}"),
            Doubt::Unseen => {
                "two logs are lost or old, and what they committed last may have reached no other node".into()
            }
            Doubt::Abandoned => {
                "a recovery was interrupted, and two logs can no longer show that they were current".into()
            }
            Doubt::Silence => {
                "a node that is not answering may know of later spends (start it, on an empty disk if its own is lost)"
                    .into()
            }
            Doubt::Uncounted => "the books do not count all of the records that are kept".into(),
            Doubt::Unreadable => {
                "copies are damaged, and no count has shown that they have every record between them".into()
            }
            Doubt::Empty => "every disk is empty, so every coin that was ever spent could be spent again".into(),
            Doubt::Outage => format!(
                "too few sequencers are known to have run since the newest entry, of {}, so the disks may be backups",
                choice.parent.ledger.describe_written_at()
            ),
        };
        let is_inherited = plan.exposure() == Exposure::Unknown && choice.doubts.is_empty();
        let inherited = is_inherited.then(|| "a recovery that is under way or was interrupted found it so".into());
        let view = &plan.view();
        let unrecorded = (!choice.doubts.is_empty() && !plan.unrecorded.is_empty()).then(|| {
            let (worth, unit) = (Totals::spent_in(&plan.unrecorded), &view.charter.unit);
            let place = if choice.doubts.contains(&Doubt::Unreadable) { "in no whole copy" } else { "on no store" };
            format!("spends worth up to {worth} {unit} are also in the books and {place}")
        });
        let refills = |store: &NodeId| match &plan.base {
            Base::Log(_) => false,
            Base::Stores(sources) => {
                let own = sources.iter().filter(|source| source.store == *store).map(|source| &source.slots);
                !own.fold(view.placement.followed_by(*store), |open, kept| open.without(kept)).is_empty()
            }
        };
        let stores = view.members_with(Role::Store).map(|member| member.id);
        let rival = |(generation, rival): (Generation, &Rival)| RivalHistory {
            generation: generation.number,
            holders: names(&mut rival.holders.iter()),
            position: rival.position,
            last_payout: rival.last_payout,
        };
        let feed_gap = plan.feed_gap(numbering);
        Self {
            ending,
            loss: plan.exposure(),
            reasons: doubts.iter().map(reason).chain(unrecorded).chain(inherited).collect(),
            may_be_whole: plan.may_be_whole(),
            is_running: false,
            rivals: choice.others().map(rival).collect(),
            lost_keysets: plan.lost_keysets.clone(),
            origin: known.name(choice.origin),
            followers: names(&mut choice.followers.iter()),
            position: choice.parent.history.head().position,
            time: view.time,
            written_at: choice.parent.ledger.describe_written_at(),
            may_be_power_cut: doubts == [Doubt::Outage]
                && choice.unfinished.is_empty()
                && plan.may_be_whole()
                && plan.missed.is_empty(),
            may_be_restored: choice.doubts.contains(&Doubt::Outage),
            changes_kept: plan.changes_kept(),
            in_force: in_force(view),
            unlisted: unlisted(&choice.silent),
            unrecorded: Totals::spent_in(&plan.unrecorded),
            missed: names(&mut plan.missed.iter()),
            backups_damaged: writers(&plan.backups_damaged),
            removed_used: names(&mut plan.removed_used.iter()),
            removed_kept: names(&mut view.members.iter().map(|it| &it.id).filter(|id| known.is_removed(**id, None))),
            backups_used: writers(&plan.backups_used),
            silent: choice.silent.iter().map(|node| node.name.clone()).collect(),
            wanted: wanted.iter().map(|node| node.name.clone()).collect(),
            refilling: stores.filter(refills).map(|node| known.name(node)).collect(),
            last_payout: plan.last_payout(numbering),
            lost_payouts: LostPayouts::list(choice.unfinished.iter().map(|loss| &loss.feed_gap).chain([&feed_gap])),
            doubtful_payouts: choice.parent.ledger.payouts.doubtful().len() + feed_gap.doubtful.len(),
            mints_held: choice.parent.ledger.mint_hold.is_some(),
            payments_paused: view.paused.contains(&Service::Payments),
            is_drill: view.is_drill(),
            archive_at_risk: known.is_archive(choice.origin).then_some(choice.parent.ledger.at_risk),
            rests_on_archive: false,
            awaits_recount: false,
            is_restoring: false,
            is_unchecked: false,
            deficit: None,
            accepted: None,
            unit: view.charter.unit.clone(),
        }
    }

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
        add(&mut self.lost_keysets, earlier.lost_keysets);
        add(&mut self.changes_kept, earlier.changes_kept);
        add(&mut self.missed, earlier.missed);
        add(&mut self.removed_kept, earlier.removed_kept);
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
            lost_keysets: Vec::new(),
            origin: leader,
            followers: Vec::new(),
            position: status.committed,
            time: status.ledger.view.time,
            written_at: status.ledger.describe_written_at(),
            may_be_restored: false,
            may_be_power_cut: false,
            changes_kept: Vec::new(),
            in_force: in_force(&status.ledger.view),
            silent: Vec::new(),
            wanted: Vec::new(),
            unlisted: Vec::new(),
            unrecorded: 0,
            missed: Vec::new(),
            backups_used: Vec::new(),
            backups_damaged: Vec::new(),
            removed_used: Vec::new(),
            removed_kept: Vec::new(),
            refilling: Vec::new(),
            last_payout: None,
            lost_payouts: Vec::new(),
            doubtful_payouts: 0,
            mints_held: status.ledger.mint_hold.is_some(),
            payments_paused: status.ledger.view.paused.contains(&Service::Payments),
            is_drill: status.ledger.view.is_drill(),
            archive_at_risk: None,
            rests_on_archive: false,
            awaits_recount: false,
            is_restoring: false,
            is_unchecked: false,
            deficit: None,
            accepted: None,
            unit: status.ledger.view.charter.unit.clone(),
        }
    }
}
