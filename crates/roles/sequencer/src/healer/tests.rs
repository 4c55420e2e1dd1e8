use super::*;
use proptest::prelude::*;
use tallow_protocol::{SlotSet, Slots, fixture};

const WAIT: u64 = 60;
/// What a whole copy of the records takes.
const COPY_BYTES: u64 = 1 << 30;

/// A leader, and stores that have all they are given unless a test says otherwise. Store 10 is in the first zone.
struct Bank {
    view: View,
    healer: Healer,
    now: Duration,
    /// The stores that the leader does not hear.
    silent: BTreeSet<u32>,
    /// Those of them that the other stores do hear.
    hidden: BTreeSet<u32>,
    /// The stores that have not finished their copies.
    copying: BTreeSet<u32>,
    free_bytes: BTreeMap<u32, u64>,
    changes: Vec<String>,
}

impl Bank {
    /// The first zone has these spares.
    fn new(stores_per_zone: u16, spares: &[u32]) -> Self {
        let mut view = fixture::view(stores_per_zone);
        for &id in spares {
            view.members.push(Member {
                id: NodeId(id),
                name: id.to_string(),
                ..view.member(NodeId(10)).unwrap().clone()
            });
        }
        let (now, silent, hidden, copying, free_bytes, changes) = Default::default();
        let healer = Healer::new(Some(Duration::from_secs(WAIT)));
        Self { view, healer, now, silent, hidden, copying, free_bytes, changes }
    }

    fn run(&mut self, seconds: u64) {
        for _ in 0..seconds * 5 {
            self.now += PERIOD;
            for store in self.view.members_with(Role::Store).filter(|store| !self.silent.contains(&store.id.0)) {
                let placement = &self.view.placement;
                let held =
                    if self.copying.contains(&store.id.0) { Placement::owned_by } else { Placement::followed_by };
                let complete = held(placement, store.id);
                let heartbeat = Heartbeat {
                    generation: self.view.generation,
                    position: self.view.version,
                    disk_bytes: COPY_BYTES / (1 << 16) * u64::from(complete.count()),
                    complete,
                    restored: Default::default(),
                    free_bytes: self.free_bytes.get(&store.id.0).copied().unwrap_or(u64::MAX),
                    hears: self.hidden.iter().copied().map(NodeId).collect(),
                };
                self.healer.hear(store.id, heartbeat, self.now);
            }
            assert!(self.healer.look(&self.view, self.view.version, self.now));
            if let Some([Command::Attribute(attribution), place]) = self.healer.next_step(&self.view) {
                self.changes.push(attribution.change);
                self.view.apply(self.view.version + 1, &place);
            }
        }
    }

    fn owned(&self, store: u32) -> u32 {
        self.view.placement.owned_by(NodeId(store)).count()
    }

    fn outlooks(&self) -> Vec<Outlook> {
        self.healer.report(&self.view).absent.into_iter().map(|(_, outlook)| outlook).collect()
    }

    fn reserve(&self) -> u32 {
        self.healer.report(&self.view).reserves[&self.view.member(NodeId(10)).unwrap().zone]
    }
}

#[test]
fn one_spare_takes_all_of_a_dead_stores_ranges_once_the_wait_is_over_and_it_has_copied_them() {
    let mut bank = Bank::new(2, &[20, 21]);
    (bank.silent, bank.copying) = ([10].into(), [20].into());
    bank.run(WAIT - 1);
    assert_eq!((bank.changes.len(), bank.outlooks(), bank.reserve()), (0, vec![Outlook::MovesIn(1)], 2));
    bank.run(WAIT);
    assert_eq!((bank.changes.len(), bank.outlooks(), bank.owned(10)), (1, vec![Outlook::Moving], 1 << 15));
    bank.copying.clear();
    bank.run(3);
    assert_eq!([10, 13, 20, 21].map(|store| bank.owned(store)), [0, 1 << 15, 1 << 15, 0]);
    assert_eq!((bank.changes.len(), bank.outlooks(), bank.view.placement.ranges.len()), (2, vec![], 4));
}

#[test]
fn a_store_that_comes_and_goes_causes_at_most_one_copy() {
    for (down_for, changes) in [(WAIT - 5, 0), (WAIT + 5, 2)] {
        let mut bank = Bank::new(1, &[20]);
        for round in 0..10 {
            (bank.silent, bank.copying) = ([10].into(), BTreeSet::from_iter((round < 3).then_some(20)));
            bank.run(down_for);
            bank.silent.clear();
            bank.run(1);
        }
        assert_eq!((bank.changes.len(), bank.reserve()), (changes, 1), "{:?}", bank.changes);
    }
}

#[test]
fn a_zone_that_is_away_is_waited_for_and_each_store_gets_the_whole_wait_when_it_returns() {
    let mut bank = Bank::new(1, &[20]);
    bank.silent = [10, 20].into();
    bank.run(10 * WAIT);
    assert_eq!(bank.outlooks(), [Outlook::NoHeir]);
    bank.silent.remove(&20);
    bank.run(WAIT - 1);
    assert_eq!(bank.changes, [""; 0]);
}

#[test]
fn a_leader_that_is_cut_off_moves_nothing() {
    // From one store, from all, and from all that have ranges.
    for (silent, hidden) in [(&[10][..], &[10][..]), (&[10, 11, 12, 20], &[]), (&[10, 11, 12], &[])] {
        let mut bank = Bank::new(1, &[20]);
        (bank.silent, bank.hidden) = (silent.iter().copied().collect(), hidden.iter().copied().collect());
        bank.run(10 * WAIT);
        assert_eq!(bank.changes, [""; 0], "{silent:?}");
    }
}

#[test]
fn the_time_for_which_a_sequencer_was_paused_does_not_count() {
    let mut bank = Bank::new(1, &[20]);
    bank.silent = [10].into();
    bank.run(5);
    bank.now += Duration::from_secs(10 * WAIT);
    bank.run(5);
    assert_eq!(bank.changes, [""; 0]);
}

#[test]
fn nothing_moves_until_there_is_room_for_all_of_it() {
    let mut bank = Bank::new(2, &[20]);
    // The store has room for an eighth of the keys, and the spare for a quarter.
    (bank.silent, bank.free_bytes) = ([10].into(), [(13, COPY_BYTES * 9 / 32), (20, COPY_BYTES * 5 / 16)].into());
    bank.run(2 * WAIT);
    assert_eq!((bank.changes.len(), bank.outlooks(), bank.reserve()), (0, vec![Outlook::NoRoom], 0));
    bank.free_bytes.insert(20, COPY_BYTES * 15 / 32);
    bank.run(3);
    assert_eq!([10, 13, 20].map(|store| bank.owned(store)), [0, 5 << 13, 3 << 13]);
}

#[test]
fn a_spare_that_dies_while_it_copies_is_replaced_in_turn() {
    let mut bank = Bank::new(1, &[20, 21]);
    (bank.silent, bank.copying) = ([10].into(), [20].into());
    bank.run(WAIT + 5);
    bank.silent.insert(20);
    bank.run(WAIT + 5);
    assert_eq!((bank.view.placement.followed_by(NodeId(20)), bank.owned(21)), (SlotSet::default(), 1 << 16));
}

#[test]
fn a_store_answers_only_once_it_has_reached_the_move_and_caught_up() {
    let mut bank = Bank::new(1, &[20]);
    (bank.silent, bank.copying) = ([10].into(), [20].into());
    bank.view.version = 5;
    bank.run(WAIT + 5);
    let mut takes_over = |position, committed| {
        for _ in 0..15 {
            bank.now += PERIOD;
            let heartbeat = Heartbeat { position, complete: Slots::ALL.into(), ..Heartbeat::default() };
            bank.healer.look(&bank.view, committed, bank.now);
            bank.healer.hear(NodeId(20), heartbeat, bank.now);
        }
        bank.healer.next_step(&bank.view).is_some()
    };
    assert_eq!([takes_over(5, 5), takes_over(6, 100), takes_over(100, 100)], [false, false, true]);
}

#[test]
fn a_move_ends_though_the_view_changes_after_each_heartbeat() {
    let mut bank = Bank::new(1, &[20]);
    (bank.silent, bank.copying) = ([10].into(), [20].into());
    bank.run(WAIT + 5);
    let heartbeat = Heartbeat { position: bank.view.version, complete: Slots::ALL.into(), ..Heartbeat::default() };
    bank.healer.hear(NodeId(20), heartbeat, bank.now);
    bank.view.apply(bank.view.version + 1, &Command::Time(bank.view.time + 10));
    bank.healer.look(&bank.view, bank.view.version, bank.now + PERIOD);
    assert!(bank.healer.next_step(&bank.view).is_some(), "a new epoch has put the move off");
}

#[test]
fn nothing_moves_if_healing_is_off() {
    let mut bank = Bank { healer: Healer::new(None), silent: [10].into(), ..Bank::new(1, &[20]) };
    bank.run(100 * WAIT);
    assert_eq!((bank.changes.len(), bank.outlooks()), (0, vec![Outlook::Off]));
}

#[test]
fn a_spare_whose_disk_hangs_while_it_copies_is_replaced_in_turn() {
    let mut bank = Bank::new(1, &[20, 21]);
    (bank.silent, bank.copying) = ([10].into(), [20].into());
    bank.run(WAIT + 5);
    // A store whose disk hangs offers no room.
    bank.free_bytes.insert(20, 0);
    bank.run(20 * WAIT);
    assert!(bank.owned(21) == 1 << 16, "healing waits for a store that copies nothing");
}

/// Store 20 is copying all the ranges of store 10.
fn in_mid_move() -> Bank {
    let mut bank = Bank { copying: [20].into(), ..Bank::new(1, &[20]) };
    let zone = Zone::new(&bank.view, "zone-0");
    zone.hand_on(&mut bank.view.placement, NodeId(10), &[(NodeId(20), 1 << 16)]);
    bank
}

#[test]
fn a_store_that_dies_while_it_copies_needs_no_room() {
    let mut bank = Bank { silent: [20].into(), free_bytes: [(10, COPY_BYTES / 2)].into(), ..in_mid_move() };
    bank.run(5);
    assert!(matches!(bank.outlooks()[..], [Outlook::MovesIn(_)]), "{:?}", bank.outlooks());
}

#[test]
fn a_move_is_finished_though_healing_is_off() {
    let mut bank = Bank { healer: Healer::new(None), copying: [].into(), ..in_mid_move() };
    bank.run(WAIT);
    assert!(bank.owned(20) == 1 << 16, "a finished copy is never put to use");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// The reserve is a promise, in whatever order the stores die.
    #[test]
    fn a_zone_heals_as_many_losses_as_its_reserve(
        room in prop::array::uniform5(0..2 * COPY_BYTES),
        order in Just(vec![10, 13, 16, 20, 21]).prop_shuffle(),
    ) {
        let mut bank = Bank::new(3, &[20, 21]);
        let used = |bank: &Bank, store| COPY_BYTES / (1 << 16) * u64::from(bank.owned(store));
        let sizes: Vec<_> = order.iter().zip(room).map(|(store, room)| (*store, used(&bank, *store) + room)).collect();
        let run = |bank: &mut Bank, seconds| {
            for _ in 0..seconds {
                bank.free_bytes = sizes.iter().map(|&(store, size)| (store, size - used(bank, store))).collect();
                bank.run(1);
            }
        };
        run(&mut bank, 1);
        for &store in &order[..bank.reserve() as usize] {
            bank.silent.insert(store);
            run(&mut bank, WAIT + 5);
            prop_assert_eq!(bank.owned(store), 0);
            prop_assert!(bank.view.placement.ranges.iter().all(|it| it.replicas.len() == 3 && it.incoming.is_empty()));
        }
    }
}
