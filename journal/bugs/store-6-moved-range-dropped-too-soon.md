# store-6: an old store deleted its zone's last copy of a moved range

**Found by** a tester of the stores (a model), who restored a store from before a move, and erased the new one.

**Cause.** The store dropped a range once any store that the placement names held it. A replica in another zone was enough.

**Fix.** It waits for its own zone's holder. Only where the placement leaves the zone none does any holder count.

**Cost.** While the new store is down, the old one keeps the range, and goes on following the log for it.

**Test.** `an_old_store_keeps_a_moved_range_until_it_sees_the_new_store_hold_it`, in `crates/roles/store/tests/cases/thrift.rs`.
