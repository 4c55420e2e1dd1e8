//! What stores tell sequencers so that the leader can restore lost copies, and what the leader tells operators of that.

use crate::{Generation, NodeId, Position, SlotSet};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// The longest that a running store goes without sending its [`Heartbeat`] and its [bookmarks](super::copy::Bookmark).
pub const HEARTBEAT_PERIOD: Duration = Duration::from_secs(1);

/// For how long after one of those a store counts as heard.
pub const HEARD_FOR: Duration = Duration::from_millis(2500);

/// A store's sign of life, which it sends to every sequencer.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// The generation of the last entry that it has applied.
    pub generation: Generation,
    /// The position of that entry.
    pub position: Position,
    /// The slots of which it holds every record as of `position`, and would still after a power loss.
    pub complete: SlotSet,
    /// While the bank is [restoring](crate::Restoring), those of them of which it has saved all that was left for later.
    pub restored: SlotSet,
    /// The size of its files.
    pub disk_bytes: u64,
    /// What is free on its disk, or zero if the disk does not say.
    pub free_bytes: u64,
    /// The other stores that it has [lately](HEARD_FOR) heard from.
    pub hears: Vec<NodeId>,
}

/// How one sequencer finds the stores.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Healing {
    /// For each zone, how many more of its stores could be lost, one after another, and have their copies restored.
    /// It is empty if healing is off.
    pub reserves: BTreeMap<String, u32>,
    /// The stores that the placement counts on, and that nobody hears.
    pub absent: Vec<(NodeId, Outlook)>,
}

/// What the leader will do about the ranges of a store that nobody hears.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outlook {
    /// It gives them to other stores, unless this one is back within so many seconds.
    MovesIn(u64),
    /// Other stores are copying them.
    Moving,
    /// Nothing, since it hears no other store of that zone. The whole zone may be away.
    NoHeir,
    /// Nothing, since the zone's other stores have too little free disk.
    NoRoom,
    /// Nothing, since it hears no other store of those ranges either. It may be the one that is cut off.
    NoWitness,
    /// Nothing, since the plan turns healing off.
    Off,
}
