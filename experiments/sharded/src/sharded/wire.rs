//! What coordinators and shards say to each other.
//!
//! The runtime carries only the bank's own messages, so these travel as the opaque bytes of a Raft snapshot, and every
//! node of this design holds a sequencer's certificate.

use borsh::{BorshDeserialize, BorshSerialize};
use protobuf::Message as _;
use tallow_protocol::message::peer::{Raft, Step};
use tallow_protocol::message::read::{Read, ReadReply};
use tallow_protocol::{Message, Record, Records};

/// One bit for each shard.
pub type Shards = u32;

pub fn each(shards: Shards) -> impl Iterator<Item = usize> {
    (0..Shards::BITS as usize).filter(move |shard| shards >> shard & 1 == 1)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct BatchId {
    pub coordinator: u32,
    pub number: u64,
}

/// What one shard is asked to prepare of a batch.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub batch: BatchId,
    pub shares: Vec<Share>,
    /// Those of each share in turn.
    pub records: Records,
}

/// One payment's records in one part.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Share {
    /// Its index in the batch.
    pub payment: u16,
    pub records: u8,
    /// Every shard that the payment touches.
    pub shards: Shards,
}

impl Share {
    /// The fast path: one vote decides it, so it is written with that vote.
    pub fn is_local(&self) -> bool {
        self.shards.is_power_of_two()
    }
}

impl Part {
    pub fn for_each(&self, mut visit: impl FnMut(Share, std::vec::Drain<Record>)) {
        let (mut records, mut buffer) = (self.records.iter(), Vec::new());
        for &share in &self.shares {
            buffer.extend(records.by_ref().take(share.records.into()));
            visit(share, buffer.drain(..));
        }
    }
}

/// In rising order of finality.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Refusal {
    /// A payment of no higher rank holds a lock, or the shard was fenced. Try again at once.
    Locked,
    /// A payment of higher rank holds a lock. Stand back, or rivals would abort each other for ever.
    Outranked,
    Spent,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Vote {
    /// For every payment but these, which are in order.
    Cast(Vec<(u16, Refusal)>),
    /// Another shard asked before the part arrived, so it will never be prepared.
    Fenced,
}

pub fn refuses(refusals: &[(u16, Refusal)], payment: u16) -> bool {
    refusals.binary_search_by_key(&payment, |(payment, _)| *payment).is_ok()
}

/// The sum of the votes.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Decision {
    fenced: Shards,
    refused: std::collections::BTreeSet<u16>,
}

impl Decision {
    pub fn count(&mut self, shard: usize, vote: &Vote) {
        match vote {
            Vote::Cast(refusals) => self.refused.extend(refusals.iter().map(|(payment, _)| payment)),
            Vote::Fenced => self.fenced |= 1 << shard,
        }
    }

    pub fn aborts(&self, share: Share) -> bool {
        share.shards & self.fenced != 0 || self.refused.contains(&share.payment)
    }

    pub fn aborts_nothing(&self) -> bool {
        self.fenced == 0 && self.refused.is_empty()
    }
}

/// All that a coordinator has for one shard in one turn. Any of it may be sent again.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Work {
    /// Every shard has replicated the decisions of all batches below this number, so their votes can be forgotten.
    pub floor: u64,
    pub decisions: Vec<(BatchId, Decision)>,
    pub parts: Vec<Part>,
}

/// What a shard has replicated.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Results {
    pub votes: Vec<(BatchId, Vote)>,
    pub decided: Vec<BatchId>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Note {
    Work(Work),
    /// From a shard that is recovering these batches: give your votes, and fence those that you have not seen.
    Inquire(Vec<BatchId>),
    Results(Results),
    /// Keeps a connection between followers open, so that an election does not wait for a handshake.
    Hello,
    WhoLeads,
    Leads {
        term: u64,
    },
    /// Only for the check after a run.
    Read(Read),
    ReadReply(ReadReply),
}

pub enum Opened {
    Note(Note),
    Raft(raft::eraftpb::Message),
}

const NOTE: u64 = 0;
const RAFT: u64 = 1;

fn envelope(kind: u64, bytes: Vec<u8>) -> Message {
    let (incarnations, generation) = Default::default();
    Raft { incarnations, generation, term: kind, step: Step::Snapshot(bytes.into()), hash: None }.into()
}

impl From<Note> for Message {
    fn from(note: Note) -> Self {
        envelope(NOTE, borsh::to_vec(&note).unwrap())
    }
}

pub fn seal(message: &raft::eraftpb::Message) -> Message {
    envelope(RAFT, message.write_to_bytes().unwrap())
}

pub fn open(message: Message) -> Opened {
    match message {
        Message::Raft(Raft { term: NOTE, step: Step::Snapshot(bytes), .. }) => {
            Opened::Note(borsh::from_slice(&bytes).unwrap())
        }
        Message::Raft(Raft { term: RAFT, step: Step::Snapshot(bytes), .. }) => {
            Opened::Raft(protobuf::Message::parse_from_carllerche_bytes(&bytes).unwrap())
        }
        other => panic!("not an envelope: {other:?}"),
    }
}
