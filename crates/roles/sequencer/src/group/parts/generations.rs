//! Which generation a sequencer is in, which it has promised to leave, and which it is about to enter.

use super::rivals::Rivals;
use crate::log::Promises;
use crate::state::State;
use tallow_protocol::message::sequencer_admin::Install;
use tallow_protocol::{Generation, History, Lineage};

#[derive(Debug)]
pub(in crate::group) struct Generations {
    /// Of the generation that it has entered.
    pub lineage: Lineage,
    /// It takes no part in any generation before this one.
    pub fence: Generation,
    pub entering: Option<Entering>,
    pub rivals: Rivals,
    /// The state as of its last known commit, while it has applied the first entry of a generation that may be abandoned.
    pub settled: Option<State>,
}

impl Generations {
    pub fn new(promises: &Promises, settled: Option<State>) -> Self {
        Self {
            lineage: promises.lineage.clone(),
            fence: promises.fence,
            entering: None,
            rivals: Rivals::default(),
            settled,
        }
    }
}

/// A generation to enter as soon as the disk is idle.
#[derive(Debug)]
pub(in crate::group) enum Entering {
    /// An operator begins it.
    Install(Box<Install>),
    /// It began without us. A peer's log has this outline.
    Follow(Lineage, History),
}
