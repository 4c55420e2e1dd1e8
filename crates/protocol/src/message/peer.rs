//! Between sequencers: the handshake that fences a peer's earlier lives, and Raft.
//!
//! Raft's messages have an encoding of our own, so that no protobuf parser sees bytes from the network.

use crate::{Clocks, Fingerprint, Member, NodeId, Position};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// A random number that names one life of a process.
pub type Boot = u64;

/// Names an entry. Raft compares logs by the ids of their last entries, in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LogId {
    /// The term in which it was appended.
    pub term: u64,
    /// Its position.
    pub position: Position,
}

impl LogId {
    /// Above every real id.
    pub const MAX: Self = Self { term: u64::MAX, position: u64::MAX };
}

/// Opens a session and says how the sender is. Sequencers send it to each other a few times a second.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// The sender's bank.
    pub bank: Fingerprint,
    /// The sender's life.
    pub boot: Boot,
    /// Where that life got its disk from.
    pub descent: Descent,
    /// What the receiver must echo to be accepted.
    pub challenge: u64,
    /// The challenge of the hello that this one answers.
    pub echo: Option<u64>,
    /// The life of the receiver that the sender has accepted. It has fenced all earlier ones.
    pub accepted: Option<Boot>,
    /// A life of the receiver that the sender will not accept as resumed, having met a later lineage.
    pub disputed: Option<Boot>,
    /// Whether the receiver should answer.
    pub wants_answer: bool,
    /// What the sender's clocks show.
    pub clocks: Clocks,
    /// What the sender holds.
    pub report: Report,
    /// The version of the sender's view.
    pub version: Position,
    /// The sequencers in that view, for a receiver whose own view is too old to know their addresses.
    pub sequencers: Vec<Member>,
}

/// Exposes a marker that is true but out of date, because the node has since run on another machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Descent {
    /// A random number that lasts for as long as each life proves by the marker that it continues the last.
    pub lineage: u64,
    /// Whether this life relies on that proof, instead of waiting for every peer's report.
    pub is_resumed: bool,
}

/// What a sequencer holds, synced or not.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// Its term.
    pub term: u64,
    /// The end of its log. One that does not vote counts only what it knows to be committed.
    pub last: LogId,
    /// Present while it knows that its disk lost entries: how far its log may once have reached.
    pub lost: Option<LogId>,
    /// The position of the last change of voters that it knows to be committed.
    pub voters_since: Position,
    /// Everyone who votes as of that change, or of a later one in its log.
    pub voters: Vec<NodeId>,
}

/// A Raft message within a session.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Raft {
    /// The sender's life.
    pub from: Boot,
    /// The life of the receiver for which it is meant.
    pub to: Boot,
    /// The sender's term, or the term of a trial election.
    pub term: u64,
    /// What it says.
    pub step: Step,
}

/// The messages of Raft.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Step {
    /// The leader extends a follower's log.
    Append {
        /// The entry that these follow.
        after: LogId,
        /// The leader's committed position.
        committed: Position,
        /// The entries.
        entries: Vec<LogEntry>,
    },
    /// The follower has synced the leader's log up to this position.
    Appended(Position),
    /// The follower lacks the entry that an append followed.
    Mismatch {
        /// That entry's position.
        position: Position,
        /// The last of its own entries that could match.
        hint: LogId,
    },
    /// The leader is alive.
    Heartbeat {
        /// How much of the follower's log is committed.
        committed: Position,
        /// The latest round of read barriers that awaits a quorum.
        round: Option<u64>,
    },
    /// The follower is alive, and was still in this term after the round began.
    HeartbeatReply(Option<u64>),
    /// A candidate asks for a vote.
    Canvass {
        /// Whether this is a pre-vote, which changes nobody's term.
        trial: bool,
        /// Whether the leader asked it to stand.
        invited: bool,
        /// The end of its log.
        last: LogId,
        /// The last entry that it knows to be committed.
        committed: LogId,
    },
    /// The answer to a candidate.
    Vote {
        /// From the canvass.
        trial: bool,
        /// Whether it has the vote.
        granted: bool,
        /// In a refusal, the last entry that the voter knows to be committed.
        committed: LogId,
    },
    /// The leader replaces the log of a follower that is too far behind with this encoded state.
    Snapshot(Bytes),
    /// The leader asks the receiver to stand at once.
    TakeOver,
}

/// One entry as sequencers send and store it. Its position follows from its place.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogEntry {
    /// The term in which it was appended.
    pub term: u64,
    /// What it holds.
    pub payload: Payload,
}

/// What an entry holds.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Payload {
    /// Nothing. A leader begins its term with one.
    Empty,
    /// An encoded [`Entry`](crate::Entry).
    Entry(Bytes),
    /// Who holds the log from here on.
    Membership(Box<Membership>),
}

/// Who holds the log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Membership {
    /// The voters.
    pub voters: Vec<NodeId>,
    /// While a voter is being replaced, the voters from before. A quorum then needs a majority of each list.
    pub outgoing: Vec<NodeId>,
    /// A sequencer that is catching up to become a voter.
    pub learner: Option<NodeId>,
}
