//! One committed history, and all that follows from it.

use crate::report::require;
use crate::world::true_wall_clock;
use crate::{Breach, Coverage, Violation};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_cashu::SpendId;
use tallow_protocol::message::peer::{Membership, Payload};
use tallow_protocol::{BOOKS, CANCELLED, DEPOSIT_FEED, Generation, Lot};
use tallow_protocol::{Claim, Command, Entry, EpochState, Key, Ledger, Map, Mark, Position, Record, Recovery, View};

/// Where a spend is in the log, and when a leader first said that it was committed.
#[derive(Clone, Copy, Debug)]
pub struct Committed {
    /// Its entry.
    pub position: Position,
    /// Time since the run began.
    pub at: Duration,
    /// How often the books count it. That is more than once only if a recovery lost its records.
    pub times: u64,
}

/// The committed log, and what follows from it.
pub struct Log {
    entries: Vec<Logged>,
    ledger: Ledger,
    /// Each version of the view.
    views: BTreeMap<Position, View>,
    /// Every record with this key, in any epoch.
    records: Map<Key, Vec<Written>>,
    spends: BTreeMap<SpendId, Committed>,
    /// The spends that the books count, although a recovery found no copy of some of their records.
    pub(super) unrecorded: BTreeSet<SpendId>,
    time_error_max: Duration,
    /// For an entry of a fork at which a recovery's source stands, the last entry that the fork shares with this log.
    pub(super) fork_points: BTreeMap<Mark, Mark>,
    /// For each generation, the lots that its sources took whole from other nodes.
    pub(super) backfilled: BTreeMap<Generation, Vec<Lot>>,
    /// Where stores stood that had followed a fork, and hold its records, when a recovery refilled a range from them.
    pub(super) foreign_sources: Vec<Mark>,
}

pub(super) struct Logged {
    pub mark: Mark,
    pub payload: Payload,
    /// The payload, if it is an encoded entry.
    pub entry: Option<Entry>,
    /// When it was committed.
    pub at: Duration,
}

#[derive(Debug)]
pub(super) struct Written {
    pub position: Position,
    pub record: Record,
    spend: SpendId,
    /// The position of the recovery that found no copy of it. From there on its key can be written again.
    lost_at: Option<Position>,
}

impl Written {
    /// Whether every store must hold it as of a position.
    pub fn stands_at(&self, position: Position) -> bool {
        self.position <= position && self.lost_at.is_none_or(|lost_at| position < lost_at)
    }
}

impl Logged {
    pub fn claims(&self) -> &[Claim] {
        if let Some(Entry::Claims(claims)) = &self.entry { claims } else { &[] }
    }
}

impl Log {
    pub(super) fn new(genesis: View, time_error_max: Duration) -> Self {
        let (entries, records, spends, unrecorded) = Default::default();
        let views = BTreeMap::from([(0, genesis.clone())]);
        Self {
            entries,
            views,
            ledger: Ledger::new(genesis),
            records,
            spends,
            unrecorded,
            fork_points: BTreeMap::new(),
            backfilled: BTreeMap::new(),
            foreign_sources: Vec::new(),
            time_error_max,
        }
    }

    /// How many entries are committed.
    pub fn position(&self) -> Position {
        self.entries.len() as Position
    }

    /// The books at the end of the log.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// The view at the end of the log.
    pub fn view(&self) -> &View {
        &self.ledger.view
    }

    /// The spends that are committed.
    pub fn spends(&self) -> &BTreeMap<SpendId, Committed> {
        &self.spends
    }

    /// The view as of a position, apart from its time.
    pub fn view_at(&self, position: Position) -> &View {
        self.views.range(..=position).next_back().expect("the genesis is at zero").1
    }

    /// The lowest of a key and its later kin that stands at a position.
    pub(super) fn first_kin(&self, first: &Key, position: Position) -> Option<Key> {
        let kin = self.records.iter().filter(|(key, _)| key.is_kin_from(first));
        kin.filter(|(_, all)| all.iter().any(|written| written.stands_at(position))).map(|(key, _)| *key).min()
    }

    /// Whether the books count a spend of which some record is lost.
    pub(crate) fn has_unrecorded_spends(&self) -> bool {
        !self.unrecorded.is_empty()
    }

    /// Whether some record that the spend wrote about a deposit's money stands at a position.
    pub(crate) fn has_booked_record(&self, spend: &SpendId, position: Position) -> bool {
        let mut own = self.records.values().flatten().filter(|written| written.spend == *spend);
        own.any(|written| [BOOKS, CANCELLED].contains(&written.record.epoch) && written.stands_at(position))
    }

    pub(crate) fn has_foreign_records(&self) -> bool {
        !self.foreign_sources.is_empty()
    }

    pub(crate) fn head(&self) -> Mark {
        self.entries.last().map_or_else(Mark::default, |last| last.mark)
    }

    /// When its last entry was committed.
    pub(super) fn grew_at(&self) -> Duration {
        self.entries.last().map_or(Duration::ZERO, |last| last.at)
    }

    pub(crate) fn mark_at(&self, position: Position) -> Option<Mark> {
        let Some(index) = position.checked_sub(1) else { return Some(Mark::default()) };
        Some(self.entries.get(index as usize)?.mark)
    }

    pub(crate) fn holds(&self, mark: Mark) -> bool {
        self.mark_at(mark.position) == Some(mark)
    }

    /// The entries in `after + 1..=through`.
    pub(super) fn entries(&self, after: Position, through: Position) -> &[Logged] {
        &self.entries[after as usize..through as usize]
    }

    pub(super) fn records(&self, key: &Key) -> &[Written] {
        self.records.get(key).map_or(&[], Vec::as_slice)
    }

    /// The books as they were at an earlier position.
    pub(crate) fn ledger_at(&self, position: Position) -> Ledger {
        let mut ledger = Ledger::new(self.view_at(0).clone());
        for Logged { mark, payload, entry, .. } in self.entries(0, position) {
            match (payload, entry) {
                (Payload::Recovery(recovery), _) => ledger.apply_recovery(mark.position, recovery),
                (_, Some(entry)) => ledger.apply(mark.position, entry),
                (_, None) => {}
            }
        }
        ledger
    }

    /// How far the payout feed had got just before a time.
    pub(crate) fn last_payout_before(&self, at: Duration) -> u64 {
        self.ledger_at(self.entries.partition_point(|logged| logged.at < at) as Position).payouts.last()
    }

    /// The first position at which the payout feed had got this far, or the end of the log.
    pub(crate) fn position_of_payout(&self, number: u64) -> Position {
        let positions: Vec<Position> = (0..self.position()).collect();
        positions.partition_point(|at| self.ledger_at(*at).payouts.last() < number) as Position
    }

    /// The log as it was at an earlier position.
    pub(super) fn up_to(&self, position: Position) -> Self {
        let mut log = Self::new(self.view_at(0).clone(), self.time_error_max);
        log.fork_points.clone_from(&self.fork_points);
        log.backfilled.clone_from(&self.backfilled);
        for Logged { mark, payload, at, .. } in self.entries(0, position) {
            log.append(*mark, payload.clone(), *at, &mut Coverage::default()).expect("it was appended before");
        }
        log
    }

    pub(super) fn append(
        &mut self,
        mark: Mark,
        payload: Payload,
        now: Duration,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        let position = mark.position;
        let mut entry = None;
        match &payload {
            Payload::Empty | Payload::Opening(_) => {}
            Payload::Entry(bytes) => entry = Some(borsh::from_slice(bytes).expect("a leader sends what it encoded")),
            Payload::Membership(membership) => {
                coverage.hit("log: change of voters");
                if membership.voters.len() < membership.outgoing.len() {
                    coverage.hit("log: a voter is demoted");
                }
                require!(membership.voters.len() >= 2, BadEntry, "one zone could commit by itself in {membership:?}");
                self.check_zones(&membership.voters)?;
                self.check_zones(&membership.outgoing)?;
            }
            Payload::Recovery(recovery) => self.apply_recovery(position, recovery)?,
        }
        match &entry {
            Some(Entry::Claims(claims)) => {
                claims.iter().try_for_each(|claim| self.apply_claim(position, claim, now))?
            }
            Some(Entry::Command(command)) => self.apply_command(position, command, now, coverage)?,
            None => {}
        }
        if self.view().version == position {
            self.views.insert(position, self.view().clone());
        }
        self.entries.push(Logged { mark, payload, entry, at: now });
        Ok(())
    }

    /// The membership in the entry at this position, if it holds one.
    pub(crate) fn membership_set_at(&self, position: Position) -> Option<&Membership> {
        let logged = self.entries.get((position as usize).checked_sub(1)?)?;
        if let Payload::Membership(membership) = &logged.payload { Some(membership) } else { None }
    }

    fn check_zones(&self, voters: &[tallow_protocol::NodeId]) -> Result<(), Violation> {
        let zones: BTreeSet<_> = voters.iter().filter_map(|id| Some(&self.view().member(*id)?.zone)).collect();
        require!(zones.len() == voters.len(), BadEntry, "voters {voters:?} are not one to a zone");
        Ok(())
    }

    /// If the log restarts from the stores, a record survives only where a complete source had reached it, or has backfilled it.
    fn apply_recovery(&mut self, position: Position, recovery: &Recovery) -> Result<(), Violation> {
        let owed = self.ledger.payouts.given().after(self.ledger.payouts.acknowledged());
        self.ledger.apply_recovery(position, recovery);
        // Only one run in thousands has a number that the lost history really gave to another payout.
        if recovery.loss.as_ref().is_some_and(|loss| loss.bound.is_none()) {
            let unlisted = owed.iter().find(|number| !self.ledger.payouts.doubtful().own.contains(*number));
            require!(
                unlisted.is_none(),
                Burned,
                "payout {unlisted:?} was owed at an unknown loss, and is not doubtful"
            );
        }
        self.check_zones(&recovery.voters)?;
        let Some(sources) = &recovery.sources else { return Ok(()) };
        let foreign: Vec<_> = sources.iter().map(|source| source.head).filter(|head| !self.holds(*head)).collect();
        self.foreign_sources.extend(foreign);
        let (entries, fork_points) = (&self.entries, &self.fork_points);
        // A source that has left this history is counted on up to its fork, unless a recovery has come between.
        let holds = |head: Mark, mark: Mark| {
            let head =
                fork_points.get(&head).copied().filter(|it| it.generation() == head.generation()).unwrap_or(head);
            let is_ours = entries.get((head.position as usize).wrapping_sub(1)).is_some_and(|at| at.mark == head);
            is_ours && head >= mark
        };
        for written in self.records.values_mut().flatten().filter(|written| written.lost_at.is_none()) {
            let key = &written.record.key;
            let mut copies =
                sources.iter().filter(|source| source.slots.contains(key) && !source.orphans.contains(key));
            let mark = entries[written.position as usize - 1].mark;
            let brings = |lot: &Lot| {
                let is_after = lot.after.is_none_or(|after| after.position < mark.position);
                lot.slots.contains(key) && is_after && holds(lot.head, mark)
            };
            if !copies.any(|source| holds(source.head, mark))
                && !self.backfilled[&recovery.term.generation].iter().any(brings)
            {
                written.lost_at = Some(position);
                self.unrecorded.insert(written.spend);
            }
        }
        Ok(())
    }

    fn apply_claim(&mut self, position: Position, claim: &Claim, now: Duration) -> Result<(), Violation> {
        tracing::debug!("entry {position} commits spend {}", claim.spend.0);
        if let Err(objection) = self.ledger.check(claim) {
            return Err(Breach::BadEntry.because(format!("entry {position} holds a claim although {objection}")));
        }
        for record in claim.clone().into_records() {
            let same_key = self.records.entry(record.key).or_default();
            let clashes = |other: &&Written| other.record.shelf() == record.shelf() && other.stands_at(position);
            if let Some(Written { position: earlier, .. }) = same_key.iter().find(clashes) {
                return Err(Breach::BadEntry.because(format!("entries {earlier} and {position} both write {record:?}")));
            }
            same_key.push(Written { position, record, spend: claim.spend, lost_at: None });
        }
        self.ledger.apply_claim(claim);
        // A report that only lists its deposit again moves no money.
        let is_booked = claim.writes.iter().any(|write| write.epoch != DEPOSIT_FEED);
        let times = u64::from(is_booked) + self.spends.get(&claim.spend).map_or(0, |earlier| earlier.times);
        self.spends.insert(claim.spend, Committed { position, at: now, times });
        Ok(())
    }

    fn apply_command(
        &mut self,
        position: Position,
        command: &Command,
        now: Duration,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        tracing::debug!("entry {position} commits {command:?}");
        if let Command::Time(time) = command
            && *time > self.view().time
        {
            let latest = (true_wall_clock(now) + self.time_error_max).as_secs();
            require!(*time <= latest, BadEntry, "entry {position} sets log time {} s ahead", time - latest);
        }
        let archived = |view: &View| view.epochs.iter().filter(|epoch| epoch.state == EpochState::Archived).count();
        let archived_before = archived(self.view());
        self.ledger.apply_command(position, command);
        coverage.add("log: epoch archived", (archived(self.view()) - archived_before) as u64);
        Ok(())
    }
}
