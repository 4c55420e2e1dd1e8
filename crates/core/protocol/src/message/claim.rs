//! Between a signer and the leader: claims and read indexes.

use super::view::Stamp;
use crate::{Claim, Fingerprint, Mark, Micros, NodeId, Objection, Position, Timestamp};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use tallow_cashu::SpendId;

/// Spends for the log.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Claims {
    /// The fingerprint of the secret under which the keys were hashed.
    pub bank: Fingerprint,
    /// Committed entries that cover every read behind these claims. A leader whose log lacks one steps down.
    pub marks: Vec<Mark>,
    /// The claims are tagged with consecutive numbers from this one. A signer never reuses a tag.
    pub first_tag: u64,
    /// Each claim, after the lowest position at which one of its keys was found absent.
    pub claims: ClaimList,
    /// The follower that is to [answer as well](super::local_follower), if the leader is far away.
    pub local_follower: Option<NodeId>,
    /// How long the leader may hold these claims, so that others can share their entry.
    pub patience: Micros,
}

/// Claims that stay encoded. The leader copies them into the log as they are, and turns them away for nothing.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize)]
pub struct ClaimList {
    count: u32,
    bytes: Vec<u8>,
    chain: ClaimChain,
}

/// A running hash of all that a signer has claimed, before some claims and after them.
///
/// Two copies of a signer's memory give the same tags to different claims, and a follower may pass a verdict to either. So a
/// signer believes "committed" only with its own hash.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ClaimChain {
    /// Before the first.
    pub before: u64,
    /// After the last.
    pub after: u64,
}

impl ClaimChain {
    /// For one encoded claim.
    #[inline]
    pub fn of(before: u64, claim: &[u8]) -> Self {
        Self { before, after: twox_hash::XxHash64::oneshot(before, claim) }
    }
}

impl ClaimList {
    /// An empty list, whose claims follow those with this hash.
    pub fn after(hash: u64) -> Self {
        Self { chain: ClaimChain { before: hash, after: hash }, ..Self::default() }
    }

    /// For all of its claims.
    pub fn chain(&self) -> ClaimChain {
        self.chain
    }

    /// Adds a claim, with the position at which it was read.
    pub fn push(&mut self, read_at: Position, claim: &Claim) {
        let start = self.bytes.len() + size_of::<Position>();
        (read_at, claim).serialize(&mut self.bytes).expect("a request makes a claim that can be encoded");
        self.count += 1;
        self.chain.after = ClaimChain::of(self.chain.after, &self.bytes[start..]).after;
    }

    /// How many claims it holds.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// Each position followed by its claim. If the list came from the network, these are not checked yet.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

impl BorshDeserialize for ClaimList {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (count, bytes, chain) = <(u32, Vec<u8>, _)>::deserialize_reader(reader)?;
        if count as usize > bytes.len() / size_of::<(Position, SpendId)>() {
            return Err(io::Error::other("a list has too few bytes for its claims"));
        }
        Ok(Self { count, bytes, chain })
    }
}

/// What became of some claims. A claim may get no verdict at all.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Verdicts {
    /// It covers every claim that is said to be committed. A sequencer that does not serve has none.
    pub stamp: Option<Stamp>,
    /// The verdicts.
    pub runs: Vec<VerdictRun>,
    /// How long a commit takes however little it holds.
    pub floor: Micros,
    /// Whether the bank has no archive as of these commits, so that no answer need wait for one.
    pub has_no_archive: bool,
}

/// One verdict on claims with consecutive tags.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct VerdictRun {
    /// The first tag.
    pub first_tag: u64,
    /// How many tags.
    pub count: u32,
    /// The verdict on each.
    pub verdict: Verdict,
    /// How long they took to commit once the leader had them. It is zero for any other verdict.
    pub held: Micros,
    /// Of these claims, if they have committed.
    pub chain: ClaimChain,
}

impl VerdictRun {
    /// A verdict that is given at once.
    pub fn new(first_tag: u64, count: u32, verdict: Verdict) -> Self {
        Self { first_tag, count, verdict, held: Micros::default(), chain: ClaimChain::default() }
    }
}

/// What became of a claim. None of these is a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// That very entry has committed.
    Committed,
    /// A key or an epoch may have changed since the read, or the deadline has passed. The position may be uncommitted, and may be lost.
    ReadAgain(Position),
    /// This sequencer does not lead, or no longer does. The claim may still commit.
    NotLeader,
    /// The leader has too much uncommitted work, and did not append it.
    Busy,
    /// The books do not allow it. This is never [`Objection::Epoch`].
    Alarm(Objection),
}

/// Asks the leader or a [local follower](super::local_follower) for a position at which "absent" is an answer.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ReadIndex {
    /// Comes back in the answer.
    pub id: u64,
    /// As in [`Claims::marks`].
    pub marks: Vec<Mark>,
    /// The marks that the treasury has shown. Unlike the signer's own, they may be of earlier generations.
    pub shown: Vec<Mark>,
}

/// A committed position that covers all that the leader had appended when the read index arrived.
///
/// A quorum was still in that leader's term after the read index arrived.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ReadIndexReply {
    /// From the read index.
    pub id: u64,
    /// Its mark has the position.
    pub stamp: Stamp,
    /// Log time as of that position.
    pub time: Timestamp,
    /// The version of the view as of that position.
    pub version: Position,
}
