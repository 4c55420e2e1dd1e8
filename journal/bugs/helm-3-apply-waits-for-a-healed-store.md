# helm-3: `apply` waits for a healed store that died again during the move back

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** Every later `apply` waited ten minutes for that store, and failed before it removed any node. Deleting the store from the plan ends that.

**Cause.** `apply` saves the stores that it awaits in the roster's `arriving`, and clears that only on success. A store in that list never counts as lost.

**A likely fix.** Put only newly listed stores there.

**Test.** `apply_does_not_wait_for_a_healed_store_that_died_again_during_the_move_back` is expected to fail. It writes the roster as such an `apply` leaves it.
