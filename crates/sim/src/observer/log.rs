//! The one true log, rebuilt from what leaders send.
//!
//! Every committed entry crosses the wire, and names the entry before it. So when a leader says that an entry of its
//! own term is committed, the whole log up to there is known, without looking inside any sequencer.

use crate::report::require;
use crate::world::true_wall_clock;
use crate::{Breach, Coverage, Violation};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_cashu::SpendId;
use tallow_protocol::message::peer::{LogEntry, LogId, Payload};
use tallow_protocol::{Claim, Command, Entry, EpochState, Key, Ledger, Map, Position, Record, View};

/// Where a spend is in the log, and when a leader first said that it was committed.
#[derive(Clone, Copy, Debug)]
pub struct Committed {
    /// Its entry.
    pub position: Position,
    /// Time since the run began.
    pub at: Duration,
}

/// The committed log, and what follows from it.
pub struct Log {
    /// Every entry that was ever sent, by term and position, with the term of the one before.
    sent: Map<(u64, Position), (u64, Payload)>,
    /// The term and contents of each committed entry.
    committed: Vec<(u64, Option<Entry>)>,
    ledger: Ledger,
    /// Each version of the view.
    views: BTreeMap<Position, View>,
    /// Every record with this key, in any epoch, and where it was written.
    records: Map<Key, Vec<(Position, Record)>>,
    spends: BTreeMap<SpendId, Committed>,
    /// The highest position that any leader has sent.
    pub(crate) frontier: Position,
    time_error_max: Duration,
}

impl Log {
    pub(super) fn new(genesis: View, time_error_max: Duration) -> Self {
        Self {
            sent: Map::default(),
            committed: Vec::new(),
            views: BTreeMap::from([(0, genesis.clone())]),
            ledger: Ledger::new(genesis),
            records: Map::default(),
            spends: BTreeMap::new(),
            frontier: 0,
            time_error_max,
        }
    }

    /// How many entries are committed.
    pub fn position(&self) -> Position {
        self.committed.len() as Position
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

    pub(super) fn entry(&self, position: Position) -> Option<&Entry> {
        self.committed[position as usize - 1].1.as_ref()
    }

    pub(super) fn records(&self, key: &Key) -> &[(Position, Record)] {
        self.records.get(key).map_or(&[], Vec::as_slice)
    }

    /// Notes entries that a leader sends.
    pub(super) fn offer(&mut self, mut after: LogId, entries: &[LogEntry]) -> Result<(), Violation> {
        for entry in entries {
            let id = LogId { term: entry.term, position: after.position + 1 };
            let known = self.sent.entry((id.term, id.position)).or_insert_with(|| (after.term, entry.payload.clone()));
            require!(known.0 == after.term && known.1 == entry.payload, LogsDisagree, "two entries are both {id:?}");
            self.frontier = self.frontier.max(id.position);
            after = id;
        }
        Ok(())
    }

    /// Notes that the leader of `term` holds `position` to be committed.
    pub(super) fn commit(
        &mut self,
        mut term: u64,
        mut position: Position,
        now: Duration,
        coverage: &mut Coverage,
    ) -> Result<(), Violation> {
        if !self.sent.contains_key(&(term, position)) {
            return Ok(());
        }
        let mut fresh = Vec::new();
        while position > self.position() {
            let Some((before, payload)) = self.sent.get(&(term, position)) else {
                return Err(Breach::LogsDisagree.because(format!("entry {position} committed without being sent")));
            };
            fresh.push((term, payload.clone()));
            (term, position) = (*before, position - 1);
        }
        if let Some((known, _)) = position.checked_sub(1).map(|index| &self.committed[index as usize]) {
            require!(*known == term, LogsDisagree, "position {position} committed in term {known}, then in {term}");
        }
        fresh.into_iter().rev().try_for_each(|(term, payload)| self.append(term, payload, now, coverage))
    }

    /// How many entries were sent and then replaced by others.
    pub(crate) fn entries_lost(&self) -> usize {
        let is_lost = |(term, position): &&(u64, Position)| {
            self.committed.get(*position as usize - 1).is_some_and(|(committed, _)| committed != term)
        };
        self.sent.keys().filter(is_lost).count()
    }

    fn append(&mut self, term: u64, payload: Payload, now: Duration, coverage: &mut Coverage) -> Result<(), Violation> {
        let position = self.position() + 1;
        let entry = match payload {
            Payload::Empty => None,
            Payload::Entry(bytes) => Some(borsh::from_slice(&bytes).expect("a leader sends only what it encoded")),
            Payload::Membership(membership) => {
                coverage.hit("log: change of voters");
                for voters in [&membership.voters, &membership.outgoing] {
                    let zones: BTreeSet<_> =
                        voters.iter().filter_map(|id| Some(&self.view().member(*id)?.zone)).collect();
                    require!(zones.len() == voters.len(), BadEntry, "voters {voters:?} are not one to a zone");
                }
                None
            }
        };
        match &entry {
            Some(Entry::Claims(claims)) => {
                claims.iter().try_for_each(|claim| self.apply_claim(position, claim, now))?
            }
            Some(Entry::Command(command)) => self.apply_command(position, command, now, coverage)?,
            None => {}
        }
        self.committed.push((term, entry));
        Ok(())
    }

    fn apply_claim(&mut self, position: Position, claim: &Claim, now: Duration) -> Result<(), Violation> {
        tracing::debug!("entry {position} commits spend {}", claim.spend.0);
        if let Err(objection) = self.ledger.check(claim) {
            return Err(Breach::BadEntry.because(format!("entry {position} holds a claim although {objection}")));
        }
        for record in claim.clone().into_records() {
            let same_key = self.records.entry(record.key).or_default();
            if let Some((earlier, _)) = same_key.iter().find(|(_, other)| other.shelf() == record.shelf()) {
                return Err(Breach::BadEntry.because(format!("entries {earlier} and {position} both write {record:?}")));
            }
            same_key.push((position, record));
        }
        self.ledger.apply_claim(claim);
        self.spends.insert(claim.spend, Committed { position, at: now });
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
        if self.view().version == position {
            self.views.insert(position, self.view().clone());
        }
        Ok(())
    }
}
