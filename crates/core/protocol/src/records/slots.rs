//! Stretches of the key space, and sets of them.

use crate::Key;
use borsh::{BorshDeserialize, BorshSerialize};
use std::{fmt, io};

/// The keys whose [slot](Key::slot) is in `first..=last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Slots {
    /// The lowest slot.
    pub first: u16,
    /// The highest slot.
    pub last: u16,
}

impl Slots {
    /// Every key.
    pub const ALL: Self = Self { first: 0, last: u16::MAX };

    /// Whether the key is among them.
    #[inline]
    pub fn contains(&self, key: &Key) -> bool {
        (self.first..=self.last).contains(&key.slot())
    }

    /// How many there are.
    pub fn count(&self) -> u32 {
        (u32::from(self.last) + 1).saturating_sub(self.first.into())
    }

    /// The slots that both hold, if there are any.
    pub fn overlap(&self, other: Self) -> Option<Self> {
        let both = Self { first: self.first.max(other.first), last: self.last.min(other.last) };
        (both.first <= both.last).then_some(both)
    }
}

impl fmt::Display for Slots {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04x}-{:04x}", self.first, self.last)
    }
}

/// Any set of slots, kept as stretches in order that neither overlap nor touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct SlotSet(Vec<Slots>);

impl SlotSet {
    /// The stretches, in order.
    pub fn stretches(&self) -> &[Slots] {
        &self.0
    }

    /// Whether it holds no slot.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How many slots it holds.
    pub fn count(&self) -> u32 {
        self.0.iter().map(Slots::count).sum()
    }

    /// The stretch that holds the slot.
    #[inline]
    pub fn stretch_at(&self, slot: u16) -> Option<Slots> {
        self.0.get(self.0.partition_point(|each| each.last < slot)).copied().filter(|each| each.first <= slot)
    }

    /// Whether it holds the key's slot.
    #[inline]
    pub fn contains(&self, key: &Key) -> bool {
        self.stretch_at(key.slot()).is_some()
    }

    /// Whether it holds all of the slots.
    pub fn covers(&self, slots: Slots) -> bool {
        self.stretch_at(slots.first).is_some_and(|stretch| stretch.last >= slots.last)
    }

    /// The slots that either holds.
    pub fn union(&self, other: &Self) -> Self {
        self.0.iter().chain(&other.0).copied().collect()
    }

    /// The slots that both hold.
    pub fn intersection(&self, other: &Self) -> Self {
        self.complement().union(&other.complement()).complement()
    }

    /// The slots that `other` does not hold.
    pub fn without(&self, other: &Self) -> Self {
        self.complement().union(other).complement()
    }

    fn complement(&self) -> Self {
        let firsts = [Some(0)].into_iter().chain(self.0.iter().map(|each| each.last.checked_add(1)));
        let lasts = self.0.iter().map(|each| each.first.checked_sub(1)).chain([Some(u16::MAX)]);
        Self(firsts.zip(lasts).filter_map(|(first, last)| Some(Slots { first: first?, last: last? })).collect())
    }
}

impl From<Slots> for SlotSet {
    fn from(slots: Slots) -> Self {
        [slots].into_iter().collect()
    }
}

impl FromIterator<Slots> for SlotSet {
    fn from_iter<I: IntoIterator<Item = Slots>>(stretches: I) -> Self {
        let mut stretches: Vec<Slots> = stretches.into_iter().filter(|each| each.first <= each.last).collect();
        stretches.sort_unstable();
        stretches.dedup_by(|next, kept| {
            let joins = next.first <= kept.last.saturating_add(1);
            if joins {
                kept.last = kept.last.max(next.last);
            }
            joins
        });
        Self(stretches)
    }
}

impl BorshDeserialize for SlotSet {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Vec::<Slots>::deserialize_reader(reader)?.into_iter().collect())
    }
}

impl fmt::Display for SlotSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.iter().map(Slots::to_string).collect::<Vec<_>>().join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// Slots at both ends of the key space, where the arithmetic could overflow.
    const EDGES: [u16; 12] = [0, 1, 2, 3, 4, 5, 65530, 65531, 65532, 65533, 65534, 65535];

    fn stretches() -> impl Strategy<Value = Vec<Slots>> {
        let edge = || prop::sample::select(&EDGES[..]);
        prop::collection::vec((edge(), edge()).prop_map(|(first, last)| Slots { first, last }), 0..5)
    }

    proptest! {
        #[test]
        fn sets_agree_with_a_plain_list(left in stretches(), right in stretches()) {
            let listed = |list: &[Slots], slot| list.iter().any(|each| (each.first..=each.last).contains(&slot));
            let holds = |set: SlotSet, slot| set.stretch_at(slot).is_some();
            let decode = |list| borsh::from_slice::<SlotSet>(&borsh::to_vec(list).unwrap()).unwrap();
            let (a, b) = (decode(&left), decode(&right));
            for slot in EDGES {
                let (in_a, in_b) = (listed(&left, slot), listed(&right, slot));
                prop_assert_eq!(holds(a.union(&b), slot), in_a || in_b);
                prop_assert_eq!(holds(a.intersection(&b), slot), in_a && in_b);
                prop_assert_eq!(holds(a.without(&b), slot), in_a && !in_b);
            }
            prop_assert_eq!(a.without(&b).union(&a.intersection(&b)), a);
        }
    }
}
