# helm-9: with `heal_after = "never"`, the leader does not finish an interrupted move

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** The copy ended, and the range stayed moving until `apply` was run again.

**Cause.** `Healer::next_step` returns for lack of `heal_after` before it cuts over.

**A likely fix.** Ask for `heal_after` only to relieve a lost store.

**Test.** `a_move_is_finished_though_healing_is_off` is expected to fail.
