//! Arithmetic on stretches of slots.

use tallow_protocol::Slots;

/// What the engine needs of [`Slots`] beyond the protocol.
pub(crate) trait Stretch: Sized {
    fn holds(self, slot: u16) -> bool;

    /// What is left below and above `other`.
    fn minus(self, other: Slots) -> impl Iterator<Item = Slots>;
    /// The lowest and highest [prefix](crate::rows::prefix) of its keys.
    fn prefixes(self) -> (u64, u64);
}

impl Stretch for Slots {
    fn holds(self, slot: u16) -> bool {
        self.first <= slot && slot <= self.last
    }

    fn minus(self, other: Slots) -> impl Iterator<Item = Slots> {
        let below = other.first.checked_sub(1).map(|last| Slots { first: 0, last });
        let above = other.last.checked_add(1).map(|first| Slots { first, last: u16::MAX });
        below.into_iter().chain(above).filter_map(move |side| self.overlap(side))
    }

    fn prefixes(self) -> (u64, u64) {
        (u64::from(self.first) << 48, u64::from(self.last) << 48 | u64::MAX >> 16)
    }
}

/// The slot of the keys with this prefix.
pub(crate) fn slot_of(prefix: u64) -> u16 {
    (prefix >> 48) as u16
}

/// The whole key space, then the half that holds `slot`, then the quarter, and so on down to a pair of slots.
pub(crate) fn aligned_around(slot: u16) -> impl Iterator<Item = Slots> {
    (0..u16::BITS).map(|halvings| u16::MAX >> halvings).map(move |low| Slots { first: slot & !low, last: slot | low })
}
