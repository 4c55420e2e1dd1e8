# helm-8: `status` blames a lack of room when a new store dies during its copy

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0.

**How it showed.** It said that the other stores lack room, on almost empty disks. The bank called the move off on time.

**Cause.** `Healer::report` asks for room for the incoming store's slots, which the old store still holds.

**Fix.** The outlook comes from the placement without the moves to that store.

**Test.** `a_store_that_dies_while_it_copies_needs_no_room`, which failed before.
