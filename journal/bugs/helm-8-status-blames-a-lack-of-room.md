# helm-8: `status` blames a lack of room when a new store dies during its copy

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** It said that the other stores lack room, on almost empty disks. The bank called the move off on time.

**Cause.** `Healer::report` asks for room for the incoming store's slots, which the old store still holds.

**A likely fix.** Work the outlook out from the placement without the moves to that store.

**Test.** `a_store_that_dies_while_it_copies_needs_no_room` is expected to fail.
