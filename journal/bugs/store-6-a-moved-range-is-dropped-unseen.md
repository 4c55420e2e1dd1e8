# store-6: an old store deletes a moved range that its new store does not hold

**Found by** a tester of the stores (a model).

**How it shows.** After a move, the new store's disk was lost and the old store's backup was put back. It replayed the move and deleted the range,
which was its zone's last copy. The other zones still had it.

**Cause.** `held_by_owners` counts any store to which the placement gives the slots, in any zone.

**It is open.** No fix has been tried.

**Test.** `an_old_store_keeps_a_moved_range_until_it_sees_the_new_store_hold_it`, in `crates/store/tests/cases/thrift.rs`, is marked as expected to
fail. It runs stores on simulated disks, and first checks that the range is kept while the other zones are down.
