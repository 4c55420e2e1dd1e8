# helm-3: `apply` waits for a healed store that died again during the move back

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0.

**How it showed.** Every later `apply` waited ten minutes for that store, and failed before it removed any node. Deleting the store from the plan ends that.

**Cause.** `apply` saves the stores that it awaits in the roster's `arriving`, and clears that only on success. A store in that list never counts as lost.

**Fix.** Only a store that `apply` newly lists enters `arriving`. A roster in which release 0.7.0 has left such a name keeps it until that store runs or leaves the plan, since it looks like a new store that has yet to start.

**Test.** `apply_does_not_wait_for_a_healed_store_that_died_again_during_the_move_back`. It used to write the roster by hand, and now has a real `apply` fail.
