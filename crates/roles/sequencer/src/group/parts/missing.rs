//! Commits that other nodes have seen and that our log lacks.
//!
//! Usually we are only a little behind, and they arrive at once. While any is missing we neither lead nor stand, and
//! vote for nobody who is short of it. That costs nothing if some voter has it, and stops the bank if none has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tallow_protocol::message::peer::LogId;
use tallow_protocol::{Generation, Lineage, Mark, Term};

/// After this long without a leader they are written to the disk, so that no restart forgets them.
const LASTING: Duration = Duration::from_secs(1);

/// How many old marks are remembered as checked. Each source of each signer repeats one for as long as it is idle.
const CHECKED_MAX: usize = 1024;

/// Marks whose entries are only on the disk. The outline covers them, but cannot show a term that was written twice.
#[derive(Debug, Default)]
pub(in crate::group) struct OldMarks {
    /// Their entries are being read.
    pub unchecked: BTreeSet<Mark>,
    checked: BTreeSet<Mark>,
}

impl OldMarks {
    /// Has the mark checked, unless it lately was.
    pub fn note(&mut self, mark: Mark) {
        if !self.checked.contains(&mark) {
            self.unchecked.insert(mark);
        }
    }

    pub fn note_checked(&mut self, mark: Mark) {
        if self.checked.len() == CHECKED_MAX {
            self.checked.clear();
        }
        self.checked.insert(mark);
    }
}

#[derive(Debug, Default)]
pub(in crate::group) struct Missing {
    /// The furthest of each term.
    marks: BTreeMap<Term, Mark>,
    /// Of those among them that belong to later generations, which all overrule ours.
    pub successors: Vec<Lineage>,
    /// Since when there have been some, and no leader to supply them.
    stuck_since: Option<Duration>,
    is_lasting: bool,
    /// The marks of about a second ago. Peers' reports may well be older than any later ones.
    aged: Vec<Mark>,
    /// Those that take their place, and when.
    ageing: (Vec<Mark>, Duration),
}

impl Missing {
    /// Starts from those that the disk recorded.
    pub fn new(marks: Vec<Mark>, successors: Vec<Lineage>) -> Self {
        let (aged, ageing) = (marks.clone(), (marks.clone(), Duration::ZERO));
        let marks = marks.into_iter().map(|mark| (mark.term, mark)).collect();
        Self { marks, successors, stuck_since: None, is_lasting: true, aged, ageing }
    }

    pub fn has_successor(&self, generation: Generation) -> bool {
        self.successors.iter().any(|lineage| lineage.generation == generation)
    }

    /// Forgets the marks of generations that neither are the one now entered nor overrule it.
    pub fn enter(&mut self, own: &Lineage) {
        self.successors.retain(|lineage| lineage.overrules(own.generation));
        let mut marks = std::mem::take(&mut self.marks);
        marks.retain(|term, _| term.generation == own.generation || self.has_successor(term.generation));
        self.marks = marks;
    }

    pub fn add(&mut self, mark: Mark) {
        let furthest = self.marks.entry(mark.term).or_insert(mark);
        *furthest = mark.max(*furthest);
    }

    /// Takes the marks that are still missing in place of those that it had.
    pub fn review(&mut self, marks: BTreeMap<Term, Mark>, has_leader: bool, now: Duration) {
        self.marks = marks;
        self.stuck_since = (!self.is_empty() && !has_leader).then(|| self.stuck_since.unwrap_or(now));
        self.is_lasting = self.stuck_since.is_some_and(|since| self.is_lasting || now >= since + LASTING);
        if now >= self.ageing.1 || self.ageing.0.is_empty() {
            let latest = (self.marks(), now + LASTING);
            self.aged = std::mem::replace(&mut self.ageing, latest).0;
        }
    }

    pub fn aged(&self) -> &[Mark] {
        &self.aged
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    pub fn marks(&self) -> Vec<Mark> {
        self.marks.values().copied().collect()
    }

    /// Those that no leader is about to supply.
    pub fn lasting(&self) -> Vec<Mark> {
        if self.is_lasting { self.marks() } else { Vec::new() }
    }

    /// Whether one of them is another entry of the same term and position.
    pub fn contradicts(&self, own: &Mark) -> bool {
        self.marks.get(&own.term).is_some_and(|mark| mark.position == own.position && mark.hash != own.hash)
    }

    /// Whether a log that ends here could hold them all.
    pub fn allows(&self, last: LogId) -> bool {
        self.marks.values().all(|mark| last.position >= mark.position && last.term >= mark.term.number)
    }
}
