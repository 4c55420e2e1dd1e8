//! Sequencers that have been resumed from an image of their memory, and the stale read indexes that they can cause.
//!
//! Such a voter has forgotten its promises without knowing it, so it can confirm a leader that was deposed. That
//! excuses a stale read index only if it took part, and only until it has caught up with what was committed.

use super::voters::Term;
use std::collections::BTreeMap;
use tallow_protocol::{NodeId, Position};

/// By machine. A twin and its original both count, since each breaks the other's promises.
#[derive(Default)]
pub(crate) struct Liars(BTreeMap<NodeId, Liar>);

#[derive(Default)]
struct Liar {
    /// The terms in which it has led or followed since the image, each with what `furthest` was when it last did.
    spoke: BTreeMap<Term, (Term, Position)>,
    /// The furthest entry that it has acknowledged or committed since the image.
    furthest: (Term, Position),
}

impl Liars {
    pub fn add(&mut self, machine: NodeId) {
        self.0.insert(machine, Liar::default());
    }

    pub(super) fn includes(&self, machine: NodeId) -> bool {
        self.0.contains_key(&machine)
    }

    /// A machine leads or follows in a term, and has acknowledged or committed up to a position.
    pub(super) fn speak(&mut self, machine: NodeId, term: Term, position: Position) {
        if let Some(liar) = self.0.get_mut(&machine) {
            liar.furthest = liar.furthest.max((term, position));
            liar.spoke.insert(term, liar.furthest);
        }
    }

    /// Whether one of them upheld a term while it knew nothing of this entry.
    pub(super) fn has_upheld(&self, term: Term, entry: (Term, Position)) -> bool {
        self.0.values().any(|liar| liar.spoke.get(&term).is_some_and(|reached| *reached < entry))
    }
}
