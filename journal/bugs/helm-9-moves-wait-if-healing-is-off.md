# helm-9: with `heal_after = "never"`, the leader does not finish an interrupted move

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0.

**How it showed.** The copy ended, and the range stayed moving until `apply` was run again.

**Cause.** `Healer::next_step` returns for lack of `heal_after` before it cuts over.

**Fix.** `heal_after` now decides only when a store is lost.

**Test.** `a_move_is_finished_though_healing_is_off`, which failed before.
