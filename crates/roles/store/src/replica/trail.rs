//! What a store remembers for the other replicas of its ranges, so that one which returns can keep its records.
//!
//! Once the log is trimmed, nothing else can show that the last entry of that replica is one of the bank's: it may be on
//! the other side of a term that was written twice.

use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use tallow_protocol::message::copy::Bookmark;
use tallow_protocol::{Mark, NodeId, Position};

/// Hashes are kept and dropped in pages, of which this many make a trail.
const PAGES: Position = 128;

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Trail {
    pub(super) bookmarks: BTreeMap<NodeId, Bookmark>,
    /// The starts of the hashes of consecutive entries, by the position of the first. They are as long as a block's checksum.
    pages: BTreeMap<Position, Vec<[u8; 4]>>,
}

impl Trail {
    /// Adds the store's newest entry. A trail has `length` entries.
    pub(super) fn push(&mut self, mark: &Mark, length: Position) {
        let hash = *mark.hash.first_chunk().expect("a hash has sixteen bytes");
        match self.pages.iter_mut().next_back() {
            Some((first, page)) if end(*first, page) == mark.position && mark.position - first < length / PAGES => {
                page.push(hash);
            }
            _ => _ = self.pages.insert(mark.position, vec![hash]),
        }
    }

    /// Keeps the newest entries, and those that follow each bookmark: its store may have got so far unheard.
    pub(super) fn prune(&mut self, length: Position) {
        let newest = self.pages.keys().nth_back(1).copied().unwrap_or(0);
        self.pages.retain(|first, page| {
            let follows = |it: &Bookmark| it.saved < end(*first, page) && *first <= it.saved.saturating_add(length);
            *first >= newest || self.bookmarks.values().any(follows)
        });
    }

    /// Whether the store has applied this entry, if it remembers the one at that position.
    pub(super) fn has(&self, mark: &Mark) -> Option<bool> {
        let (first, page) = self.pages.range(..=mark.position).next_back()?;
        page.get((mark.position - first) as usize).map(|hash| mark.hash.starts_with(hash))
    }

    /// The positions at which what another replica lacks may begin or end.
    pub(super) fn fences(&self) -> Vec<Position> {
        let missed = self.bookmarks.values().flat_map(|bookmark| &bookmark.missed);
        let ends = missed.flat_map(|entries| [entries.first.saturating_sub(1), entries.last]);
        self.bookmarks.values().map(|bookmark| bookmark.saved).chain(ends).filter(|fence| *fence > 0).collect()
    }
}

fn end(first: Position, page: &[[u8; 4]]) -> Position {
    first + page.len() as Position
}
