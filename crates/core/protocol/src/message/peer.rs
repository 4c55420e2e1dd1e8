//! Between sequencers: their reports on themselves, and Raft.
//!
//! Raft's messages have an encoding of our own, so that no protobuf parser sees bytes from the network.

use crate::{ChainHash, Clocks, Edition, Fingerprint, Generation, History, Incarnation, Incarnations, Mark, NodeId};
use crate::{Lineage, LoggedRecovery, Position, Recovery, Term, View, old};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use std::io;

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

/// Says how the sender is. Sequencers send it to each other a few times a second.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    /// The sender's bank.
    pub bank: Fingerprint,
    /// The sender's incarnation, which may have been superseded.
    pub incarnation: Incarnation,
    /// The highest that it knows of. It has fenced all earlier ones.
    pub incarnations: Incarnations,
    /// Whether its disk records those, so that no restart brings an earlier one back.
    pub is_synced: bool,
    /// Whether it has lately heard from the highest incarnation of the receiver.
    pub is_in_contact: bool,
    /// Whether the receiver should answer.
    pub wants_answer: bool,
    /// What the sender's clocks show.
    pub clocks: Clocks,
    /// When it was sent, in milliseconds of the sender's steady clock.
    pub sent_at: u64,
    /// The same, from the latest hello of the receiver's that the sender has had. This hello is no older than that one.
    pub echo: Option<u64>,
    /// For how many milliseconds the sender has run without a sign of each voter.
    pub silences: Vec<(NodeId, u64)>,
    /// How the sender fares with the archive.
    pub archiving: Archiving,
    /// Whether its disk has too little room for more claims.
    pub is_short_of_room: bool,
    /// What the sender holds.
    pub report: Report,
    /// Of the newest view that it knows of.
    pub edition: Edition,
    /// That view, for a receiver whose own is too old to know who the bank's nodes are.
    pub view: Option<Box<View>>,
}

/// What sequencers tell each other about the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Archiving {
    /// There is nothing to tell.
    #[default]
    Quiet,
    /// The sender leads.
    Leading {
        /// The end of the archive, if `at_risk` is set and the sender wrote that in this term.
        end: Option<ArchiveEnd>,
        /// Whether it has ceased to archive, or is slow to, so that its followers should try the archive.
        is_stuck: bool,
    },
    /// The sender's leader is stuck. The sender has just tried the archive with success, and could take over.
    Able {
        /// Whether the trial took so little time that the sender would do better than a leader that is only slow.
        is_quick: bool,
    },
}

/// The last entry that the archive holds, and what the object that holds it says.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveEnd {
    /// The entry.
    pub mark: Mark,
    /// The value of all inputs ever spent.
    pub spent: u128,
    /// The most that later commits may spend.
    pub at_risk: Option<u64>,
}

/// What a sequencer holds, synced or not.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// Of the generation that it has entered.
    pub lineage: Lineage,
    /// It takes no part in any generation before this one.
    pub fence: Generation,
    /// Its term.
    pub term: u64,
    /// Whether it has shown that its log holds all that it ever helped to commit.
    pub is_proven: bool,
    /// Whether it has run without a break, or has kept its marker, from a time when the bank was clearing. If no
    /// sequencer has, every disk may be a backup.
    pub vouches: bool,
    /// The operator on whose word this process vouches, and the last entry that it had applied then.
    pub word: Option<(NodeId, Mark)>,
    /// The end of its log. One that does not vote counts only what it knows to be committed.
    pub last: LogId,
    /// The outline of its log, up to `last`.
    pub history: History,
    /// The last entry that it knows to be committed, unless that rests on a recovery that may be unfinished.
    pub committed: Option<Mark>,
    /// Those of the losses in its books.
    pub cuts: Vec<crate::Cut>,
    /// Entries that it knows to be committed and that its log lacks.
    pub missing: Vec<Mark>,
    /// Of those among them that belong to later generations.
    pub successors: Vec<Lineage>,
    /// Present while it knows that its disk lost entries: how far its log may once have reached.
    pub lost: Option<LogId>,
    /// The position of the last change of voters that it knows to be committed.
    pub voters_since: Position,
    /// Everyone who votes as of that change, or of a later one in its log.
    pub voters: Vec<NodeId>,
    /// The fewest of those voters that can commit an entry, under any of those changes.
    pub majority: u32,
}

/// A Raft message.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Raft {
    /// The highest that the sender knows of, which include those of both ends.
    pub incarnations: Incarnations,
    /// The sender's generation.
    pub generation: Generation,
    /// The sender's term, or the term of a trial election.
    pub term: u64,
    /// What it says.
    pub step: Step,
    /// The hash of the step's [subject](Step::subject), if the sender has it in memory.
    pub hash: Option<ChainHash>,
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
        /// The latest round of read indexes.
        round: u64,
        /// For how long the leader has not heard from a quorum.
        unheard_millis: u16,
    },
    /// The follower is alive, and was still in this term after the round began.
    HeartbeatReply(u64),
    /// A candidate asks for a vote.
    RequestVote {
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
        /// From the request.
        trial: bool,
        /// Whether it has the vote.
        granted: bool,
        /// In a refusal, the last entry that the voter knows to be committed.
        committed: LogId,
        /// The end of the voter's log, where the winner's first append should begin.
        last: LogId,
    },
    /// The leader replaces the log of a follower that is too far behind with this encoded state.
    Snapshot(Bytes),
    /// The leader asks the receiver to stand at once.
    TimeoutNow,
    /// A sequencer that does not lead times the round trip to another voter. This is no part of Raft itself.
    Ping {
        /// By the sender's own clock.
        sent_micros: u64,
        /// Whether the receiver leads, and has been much slower to answer than the other follower.
        complains: bool,
        /// How long the sender takes to acknowledge a small append of the receiver's: one sync, and the way there and back.
        floor: crate::Micros,
    },
    /// The answer to a ping, with its time and under its term.
    Pong {
        /// Repeats the ping's.
        sent_micros: u64,
        /// The longest silence that the sender has lately seen a leader come back from.
        silence_millis: u16,
        /// How long the sender's latest write took, or has taken so far.
        write_millis: u16,
    },
    /// Between the leader and a [local follower](super::local_follower). This is no part of Raft itself either.
    Deputing(super::local_follower::Deputing),
}

impl Step {
    /// The position of an entry that the step takes both ends to have in common.
    pub fn subject(&self) -> Option<Position> {
        match *self {
            Self::Append { after: LogId { position, .. }, .. }
            | Self::Appended(position)
            | Self::Heartbeat { committed: position, .. }
            | Self::RequestVote { committed: LogId { position, .. }, .. }
            | Self::Vote { committed: LogId { position, .. }, .. } => Some(position),
            Self::Mismatch { .. } | Self::HeartbeatReply(_) | Self::Snapshot(_) | Self::TimeoutNow => None,
            Self::Ping { .. } | Self::Pong { .. } => None,
            Self::Deputing(ref step) => step.subject(),
        }
    }
}

/// One entry as sequencers send and store it. Its position follows from its place.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogEntry {
    /// The term in which it was appended.
    pub term: u64,
    /// What it holds.
    pub payload: Payload,
    /// See [`LogEntry::after`].
    pub hash: ChainHash,
}

impl LogEntry {
    /// The entry that follows one with the hash `before`. Its own is BLAKE3 of that, its term and its payload.
    ///
    /// The chain starts at the first entry that opens a term, so the entries of format version 1 all have zero.
    pub fn after(before: ChainHash, term: u64, payload: Payload) -> Self {
        let mut entry = Self { term, payload, hash: ChainHash::default() };
        entry.hash = entry.hash_after(before);
        entry
    }

    /// The hash that it must have if it follows one with the hash `before`.
    pub fn hash_after(&self, before: ChainHash) -> ChainHash {
        if before == ChainHash::default() && self.opens().is_none() {
            return before;
        }
        let mut hasher = blake3::Hasher::new();
        if let Payload::Entry(bytes) = &self.payload {
            // BLAKE3 is several times faster on bytes that start on a chunk's boundary, so the large part goes first.
            hasher.update(bytes).update(&[0]);
        } else {
            self.payload.serialize(&mut hasher).expect("a hasher takes any bytes");
            hasher.update(&[1]);
        }
        let hash = hasher.update(&self.term.to_le_bytes()).update(&before).finalize();
        *hash.as_bytes().first_chunk().expect("BLAKE3 gives 32 bytes")
    }

    /// The term that it is the first entry of, if any.
    pub fn opens(&self) -> Option<Term> {
        match &self.payload {
            Payload::Opening(term) => Some(*term),
            Payload::Recovery(recovery) => Some(recovery.term),
            Payload::Empty | Payload::Entry(_) | Payload::Membership(_) => None,
        }
    }
}

/// What an entry holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payload {
    /// Nothing. In format version 1 a leader began its term with one.
    Empty,
    /// An encoded [`Entry`](crate::Entry).
    Entry(Bytes),
    /// Who holds the log from here on.
    Membership(Box<Membership>),
    /// A leader begins its term.
    Opening(Term),
    /// An operator begins a generation.
    Recovery(Box<LoggedRecovery>),
}

/// As Borsh would derive it, but that a recovery has four tags: 4 to 6 for its older encodings, and 7.
impl BorshSerialize for Payload {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Empty => 0u8.serialize(writer),
            Self::Entry(bytes) => (1u8, bytes).serialize(writer),
            Self::Membership(membership) => (2u8, membership).serialize(writer),
            Self::Opening(term) => (3u8, term).serialize(writer),
            Self::Recovery(logged) => match &logged.original {
                Some(bytes) => writer.write_all(bytes),
                None => (7u8, &logged.recovery).serialize(writer),
            },
        }
    }
}

impl BorshDeserialize for Payload {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u8::deserialize_reader(reader)? {
            0 => Self::Empty,
            1 => Self::Entry(BorshDeserialize::deserialize_reader(reader)?),
            2 => Self::Membership(BorshDeserialize::deserialize_reader(reader)?),
            3 => Self::Opening(BorshDeserialize::deserialize_reader(reader)?),
            tag @ 4..=6 => Self::Recovery(Box::new(old::recovery::read(tag, reader)?)),
            7 => Self::Recovery(Recovery::deserialize_reader(reader)?.into()),
            _ => return Err(io::Error::new(io::ErrorKind::InvalidData, "a log entry is of an unknown kind")),
        })
    }
}

/// Who votes. Every other sequencer that the view lists is a spare, and is sent the log too.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Membership {
    /// One in each of three zones. While a zone is away, one or two in each of the others.
    pub voters: Vec<NodeId>,
    /// While the voters change, the voters from before. A quorum then needs a majority of each list.
    pub outgoing: Vec<NodeId>,
    /// Releases before 0.7.0 named here the one sequencer without a vote that was sent the log. Nothing reads it.
    learner: Option<NodeId>,
}

impl Membership {
    /// These voters, with no change under way.
    pub fn of(voters: Vec<NodeId>) -> Self {
        Self::joint(voters, Vec::new())
    }

    /// The step from the `outgoing` voters to these.
    pub fn joint(voters: Vec<NodeId>, outgoing: Vec<NodeId>) -> Self {
        Self { voters, outgoing, learner: None }
    }
}
