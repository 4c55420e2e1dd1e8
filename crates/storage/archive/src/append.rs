//! Extends the log. An append is a create, and then a look that *confirms* it.
//!
//! Pruning frees names, so a create that succeeds does not show that the log ended there. The writer may have been paused for
//! weeks, during which a recovery took that name and the stores pruned it. But pruning frees a name only after the one a [`STRIDE`]
//! before it. If that object is still there *after* the create, the name was never taken. No look that is sent beside the create can show that.
//!
//! A writer may create the next object while the last is being confirmed. It must then count on them in order, since each look
//! takes the word of objects that may be the writer's own. `experiments/append` has a model of these rules.

use crate::log::{LogObject, Tip, TipState, name};
use crate::{Archive, Error, seal};
use bytes::Bytes;
use tallow_protocol::Summary;
use tallow_protocol::message::peer::LogEntry;

/// Pruning frees a name only once the log's first object is gone, and the one so many before that name. It removes those between
/// side by side, since one at a time it could not keep up with a leader that writes an object in each round trip.
pub(crate) const STRIDE: u64 = 8;

/// The most objects that a writer may have begun to create and not yet confirmed.
///
/// If the bucket loses its last objects, the first that is created afterwards is never confirmed. So a writer takes a chain no further
/// than this past the hole, and a recovery that [chases](Archive::close) it adds one object. Any other writer begins with [`Archive::tip`].
pub const UNCONFIRMED_MAX: usize = 3;

/// **No chain goes on for more objects than this past the loss of the log's end.** So [`Archive::tip`] checks so many links, and pruning
/// keeps the objects that they lead to. Nothing removes the objects past a hole, since a removal may land after the name's next use.
pub(crate) const LINKS_CHECKED: u64 = UNCONFIRMED_MAX as u64 + 1;

/// What came of appending an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Appended {
    /// It is the log's last object.
    Done(Box<Tip>),
    /// Another writer has the number, or an earlier try of ours. Or another has already gone on after it.
    Taken,
    /// The object that it was to follow is gone: the bucket has gone back, or the log went on long ago and was pruned.
    Orphaned,
}

/// An object that has been created, and on which nothing may count until it is [confirmed](Archive::confirm).
#[derive(Clone, Debug)]
pub struct Unconfirmed {
    follows: Tip,
    tip: Tip,
}

impl Tip {
    /// Whether the next object can be confirmed in one round trip, and while others are created after it.
    pub fn is_quick_to_follow(&self) -> bool {
        self.number > 0 && self.trail.len() as u64 == STRIDE.min(self.number)
    }
}

impl Unconfirmed {
    /// The end of the log if all is well, after which the next object may be created.
    pub fn tip(&self) -> &Tip {
        &self.tip
    }
}

impl Archive {
    /// Creates the object after `tip`, and confirms it. The look beforehand leaves no hole in a bucket that has gone back.
    pub fn append(
        &self,
        tip: &Tip,
        state: TipState,
        entries: Vec<LogEntry>,
        summary: Option<Summary>,
    ) -> Result<Appended, Error> {
        if !self.has_tip(tip)? {
            return Ok(Appended::Orphaned);
        }
        self.create_after(tip, state, entries, summary)?.map_or(Ok(Appended::Taken), |object| self.confirm(&object))
    }

    /// Creates the object after `tip`, unless its number is taken. It does not look first, so it may leave a [hole](UNCONFIRMED_MAX).
    pub fn create_after(
        &self,
        tip: &Tip,
        state: TipState,
        entries: Vec<LogEntry>,
        summary: Option<Summary>,
    ) -> Result<Option<Unconfirmed>, Error> {
        let number = tip.number + 1;
        let object = LogObject { state, previous: tip.header.clone(), after: tip.state.mark, entries, summary };
        let Some(header) = self.create(&name(number), &object)? else { return Ok(None) };
        let trail = [&header].into_iter().chain(&tip.trail).take(STRIDE as usize).cloned().collect();
        let next = Tip { number, state: object.state, damage: None, header: Some(header), trail };
        Ok(Some(Unconfirmed { follows: tip.clone(), tip: next }))
    }

    /// Checks that the object's name was never taken before, and that the bucket has the object that it follows.
    ///
    /// The answer holds only if that object is confirmed too, or was found to be the [last](Self::tip).
    pub fn confirm(&self, Unconfirmed { follows, tip }: &Unconfirmed) -> Result<Appended, Error> {
        if follows.is_quick_to_follow() {
            let found = self.headers([follows.number, tip.number.saturating_sub(STRIDE).max(1)].into_iter())?;
            if found.iter().eq([follows.trail.first(), follows.trail.last()].into_iter().flatten()) {
                return Ok(Appended::Done(Box::new(tip.clone())));
            }
        }
        // Pruning never frees the name at which the log ends. The trail is read first, so it is of objects that pruning has to remove
        // before any that come after that end.
        let before = self.headers((1..tip.number).rev().take(STRIDE as usize - 1))?;
        if before.first() != follows.header.as_ref() && !self.has_tip(follows)? {
            return Ok(Appended::Orphaned);
        }
        Ok(match self.tip()?.is_at(tip) {
            true => Appended::Done(Box::new(Tip {
                trail: tip.header.iter().cloned().chain(before).collect(),
                ..tip.clone()
            })),
            false if follows.number == 0 => Appended::Orphaned,
            false => Appended::Taken,
        })
    }

    /// Reads the headers of these objects side by side, and gives them up to the first that is missing or unreadable.
    fn headers(&self, numbers: impl Iterator<Item = u64>) -> Result<Vec<Bytes>, Error> {
        let found = self.read_raw(&Vec::from_iter(numbers.map(name)), Some(seal::HEADER_BYTES))?;
        Ok(found.into_iter().map_while(|header| header.ok().flatten()).collect())
    }
}
