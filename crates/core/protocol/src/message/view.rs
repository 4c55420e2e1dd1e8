//! How any node learns the view and finds the leader, and how sequencers learn what the bank has seen.
//!
//! Stores and signers remember the furthest commits that they have met, and send them with every query. A sequencer
//! whose log lacks one neither leads nor stands. The same exchange is the roll call of a starting sequencer: a query
//! that names its incarnation was sent after the sender had shut out every earlier one.

use crate::{Edition, Incarnation, Incarnations, LastSeen, Lineage, Mark, Position, Stoppage, Timestamp, View};
use borsh::{BorshDeserialize, BorshSerialize};

/// What a node knows for certain of the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seen {
    /// It takes nothing more from any lower incarnation.
    pub incarnations: Incarnations,
    /// Of the generation that the node is in.
    pub lineage: Lineage,
    /// Entries that are committed.
    pub marks: Vec<Mark>,
}

impl From<LastSeen> for Seen {
    fn from(LastSeen { mark, lineage }: LastSeen) -> Self {
        Self { incarnations: Incarnations::default(), lineage, marks: vec![mark] }
    }
}

/// Says on whose word, and on which history, a sequencer's answer rests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    /// The sequencer's incarnation.
    pub incarnation: Incarnation,
    /// The committed entry as of which the answer holds.
    pub mark: Mark,
}

/// Asks a sequencer what it knows. It answers at once, even while it is rejoining.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ViewQuery {
    /// Comes back in the answer.
    pub id: u64,
    /// Of the view that the sender has.
    pub edition: Edition,
    /// What the sender has seen. A gateway must leave it empty.
    pub seen: Seen,
}

/// Asks a store or signer for a [`ViewQuery`], in case it has not heard of the sender.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Introduction;

/// A sequencer's committed state, which may be behind the bank's.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ViewReply {
    /// From the query.
    pub id: u64,
    /// Its Raft term.
    pub term: u64,
    /// Whether it leads in that term and takes claims.
    pub leads: bool,
    /// Whether it leads under such a load that even the stores of its own zone should follow another sequencer.
    pub is_crowded: bool,
    /// Why nothing commits, if it is elected and nothing does.
    pub stall: Option<Stoppage>,
    /// Whether another sequencer holds its zone's vote.
    pub is_spare: bool,
    /// Its mark is the last committed entry that the sequencer has applied.
    pub stamp: Stamp,
    /// The incarnations that it knows of.
    pub incarnations: Incarnations,
    /// Of the generation that it has entered.
    pub lineage: Lineage,
    /// Whether its log holds every mark in the query. If not, its state is only a hint of whom to ask.
    pub is_reliable: bool,
    /// Log time as of the stamp.
    pub time: Timestamp,
    /// The present time, which log time may lag, once the leader has read the voters' clocks.
    pub present: Option<Timestamp>,
    /// What its own [`MinuteClock`](crate::flow::MinuteClock) shows.
    pub minute_millis: u16,
    /// The version of the view as of the stamp.
    pub version: Position,
    /// Whether operators had accepted no loss as of the stamp. Every spend then has all of its records, or none.
    pub has_lost_nothing: bool,
    /// The view as of the stamp, if it is newer than the asker's. A store may get a later one, to find nodes by.
    pub view: Option<Box<View>>,
}
