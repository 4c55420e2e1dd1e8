# helm-2: healing never ends if the new store's disk hangs

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0.

**How it showed.** After twenty times `heal_after` the zone still had no copy, a sound spare was idle, and `status` said that the ranges were being taken over.

**Cause.** The healer calls a move off only for a store that is silent. One whose disk hangs still sends heartbeats.

**Fix.** An incoming store also counts as lost once it has offered no room, and its files have not changed in size, for `heal_after`. A hung disk and a full one both offer none.

The tester's remedy went by progress alone. It would also call off a sound store's copy while its sources are away, and throw away what that had copied.

**Test.** `a_spare_whose_disk_hangs_while_it_copies_is_replaced_in_turn`, which failed before.
