//! How far apart a simulated bank's zones are.

use crate::Dice;
use fastrand::Rng;
use std::time::Duration;

/// The farthest apart that zones may be, as a round trip in milliseconds.
const ROUND_TRIP_MILLIS_MAX: u64 = 100;

/// What distance adds to the round trip between zones 0 and 1, 1 and 2, and 2 and 0. The weather comes on top.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Distances(pub [Duration; 3]);

impl Distances {
    /// Every zone is this far from every other.
    pub fn equal(round_trip: Duration) -> Self {
        Self([round_trip; 3])
    }

    /// Draws three equal distances, two neighbours and a far zone, or any three, of 1 to 100 ms each.
    pub fn draw(random: &mut Rng) -> Self {
        let [one, two, three] = [(); 3].map(|()| match random.u8(..4) {
            0 => random.millis(1, ROUND_TRIP_MILLIS_MAX),
            1 => Duration::from_millis(ROUND_TRIP_MILLIS_MAX),
            _ => Duration::from_millis(random.u64(1..=ROUND_TRIP_MILLIS_MAX)),
        });
        let mut trips = random.pick(&[[one; 3], [one.min(two), one.max(two), one.max(two)], [one, two, three]]);
        random.shuffle(&mut trips);
        Self(trips)
    }

    /// The round trip between the two zones that are farthest apart.
    pub fn longest(&self) -> Duration {
        self.0.into_iter().max().unwrap_or_default()
    }

    /// What distance adds to a message from one zone to another.
    pub(crate) fn one_way(&self, from: &str, to: &str) -> Duration {
        match (zone_index(from), zone_index(to)) {
            (from, to) if from == to => Duration::ZERO,
            (from, to) => self.0[if (from + 1) % 3 == to { from } else { to }] / 2,
        }
    }
}

/// The number in a zone's name. An operator's machine has no zone, and stands in the first.
pub(crate) fn zone_index(zone: &str) -> usize {
    zone.strip_prefix("zone-").map_or(0, |number| number.parse().expect("the zones are numbered"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pair_of_zones_has_its_own_distance_both_ways() {
        let distances = Distances([20, 60, 100].map(Duration::from_millis));
        let one_way = |from, to| distances.one_way(&format!("zone-{from}"), &format!("zone-{to}")).as_millis();
        let table = [0, 1, 2].map(|from| [0, 1, 2].map(|to| one_way(from, to)));
        assert_eq!(table, [[0, 10, 50], [10, 0, 30], [50, 30, 0]]);
    }
}
