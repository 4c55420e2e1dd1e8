# helm-2: healing never ends if the new store's disk hangs

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** After twenty times `heal_after` the zone still had no copy, a sound spare was idle, and `status` said that the ranges were being taken over.

**Cause.** The healer calls a move off only for a store that is silent. One whose disk hangs still sends heartbeats.

**A likely fix.** Count an incoming store as lost once it has gained nothing for `heal_after`.

**Test.** `a_spare_whose_disk_hangs_while_it_copies_is_replaced_in_turn` is expected to fail.
