//! Between a store and any sequencer: the committed log, cut down to the store's keys.
//!
//! A store opens a stream with [`Follow`], and the sequencer pushes [`Span`]s as entries commit. The store sends
//! the same `Follow` again, with `after` moved on, whenever it has taken in [`ACKNOWLEDGE_BYTES`] and at least
//! every [`KEEP_ALIVE`]. An idle stream answers each `Follow` with an empty span, so a lost span always shows up
//! as a gap. To mend a gap, or to change its slots, the store sends a `Follow` with a new `attempt`.

use super::view::Stamp;
use crate::{ChainHash, Command, Fingerprint, Generation, Incarnation, Ledger, Mark, Position, Records, Recovery};
use crate::{SlotSet, Summary, Term, Turnover};
use borsh::{BorshDeserialize, BorshSerialize};
use std::time::Duration;

/// A sequencer forgets a stream that has been silent for twenty times this long.
pub const KEEP_ALIVE: Duration = Duration::from_millis(100);

/// A sequencer stops pushing once this much [weight](Span::weight) is unacknowledged.
pub const WINDOW_BYTES: usize = 8 << 20;

/// How much [weight](Span::weight) a store may take in before it should acknowledge.
pub const ACKNOWLEDGE_BYTES: usize = WINDOW_BYTES / 8;

/// How many streams one store may have open at one sequencer.
pub const STREAMS_MAX: u8 = 16;
/// The stream by which a store takes a [`MergeJob`](crate::MergeJob). It does not lead on from the store's own last entry, and may
/// begin after one whose hash nobody knows any more.
pub const BACKFILLING_STREAM: u8 = STREAMS_MAX - 1;

/// Opens a stream, or acknowledges its spans and keeps it alive.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Follow {
    /// The bank whose log the store holds a prefix of.
    pub bank: Fingerprint,
    /// Tells apart the streams of one store. It is below [`STREAMS_MAX`].
    pub stream: u8,
    /// A random number. When it changes, the stream starts again from `after`, with these `slots`.
    pub attempt: u64,
    /// The keys wanted. With none, the stream carries only commands.
    pub slots: SlotSet,
    /// The store has applied everything up to this entry.
    pub after: Mark,
    /// The furthest commit that the store has ever met. A sequencer sends nothing until its log holds both marks.
    pub seen: Mark,
    /// The last generation for which a recovery has made this very disk a [source](crate::Source).
    pub sealed: Generation,
    /// Whether the store has [pooled](crate::Pooled) records. It can then only skip to a later generation.
    pub has_pooled: bool,
    /// Whether the store has only the view and needs the rest of the ledger, as one of format version 1 does.
    pub wants_books: bool,
}

/// Answers a span of a stream that the store has left. Feeding it until it timed out would double a sequencer's work
/// at each change of source, and stores change most when the sequencers are busy.
#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Unfollow {
    /// From the span.
    pub attempt: u64,
}

/// Everything wanted from the committed entries that follow a position.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    /// From the [`Follow`].
    pub stream: u8,
    /// From the [`Follow`].
    pub attempt: u64,
    /// Where the previous span ended.
    pub after: Position,
    /// The hash of that entry. A copy of a running sequencer can take over a stream, and have other entries.
    pub after_hash: ChainHash,
    /// Its mark is where this one ends.
    pub stamp: Stamp,
    /// The last position that this sequencer knows to be committed. It may be behind the store's.
    pub committed: Position,
    /// Whether this sequencer leads or hears from a leader. If not, another may know of later entries.
    pub has_leader: bool,
    /// One for each entry, with its hash. There are none in a span that only shows that the stream is alive.
    pub items: Vec<(ChainHash, Item)>,
    /// The ledger as of the span's end, if the store wants it and the span reaches `committed`.
    pub books: Option<Box<Ledger>>,
}

impl Span {
    /// What it counts for in flow control: about its size in memory.
    pub fn weight(&self) -> usize {
        256 + self.items.iter().map(|(_, item)| item.weight()).sum::<usize>()
    }
}

/// What one entry holds for a stream.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Item {
    /// Its records in the slots asked for, and what all of its claims do to the books.
    Claims(Records, Turnover),
    /// Its command.
    Command(Command),
    /// It opens this term.
    Opening(Term),
    /// It begins a generation.
    Recovery(Box<Recovery>),
    /// It concerns only the sequencers.
    Nothing,
}

impl Item {
    /// Its share of [`Span::weight`].
    pub fn weight(&self) -> usize {
        size_of::<(ChainHash, Self)>()
            + match self {
                Self::Claims(records, turnover) => records.bytes() + turnover.bytes(),
                other => borsh::object_length(other).unwrap_or(0),
            }
    }

    /// The term that it is the first entry of, if any.
    pub fn opens(&self) -> Option<Term> {
        match self {
            Self::Opening(term) => Some(*term),
            Self::Recovery(recovery) => Some(recovery.term),
            Self::Claims(..) | Self::Command(_) | Self::Nothing => None,
        }
    }
}

/// This sequencer's log does not lead on from where a stream stands, and it has closed the stream.
///
/// Either it no longer has the next entry, which another sequencer may still have, or a recovery has left the store's
/// history behind. In the end the store skips to `summary`, and copies from its peers all that it cannot keep.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Trimmed {
    /// From the [`Follow`].
    pub stream: u8,
    /// From the [`Follow`].
    pub attempt: u64,
    /// The sequencer's incarnation.
    pub incarnation: Incarnation,
    /// The lowest `after` that it can serve.
    pub after_min: Position,
    /// A committed state from which the store can follow while it copies.
    pub summary: Box<Summary>,
    /// The slots for which a recovery has named this store as a [source](crate::Source).
    pub keep: SlotSet,
    /// Those of them that are its [orphans](crate::Source::orphans).
    pub orphans: SlotSet,
    /// Whether the log reaches back to its start, so that the store can read all of its records from there.
    pub is_whole: bool,
}

/// Lets the log be trimmed. A store sends it to every sequencer, about once a second.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// The generation of the entry at `durable`.
    pub generation: Generation,
    /// After a power loss the store would need only later entries, for all that it holds or is copying.
    pub durable: Position,
    /// The keys for which it durably holds every record up to that position.
    pub complete: SlotSet,
}
