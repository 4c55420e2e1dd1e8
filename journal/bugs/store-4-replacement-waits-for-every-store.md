# store-4: a dead store could not be replaced while any other was down

**Found by** a tester of the stores (a model), who lost zone a's store, stopped zone b's, and replaced the first.

**How it showed.** `apply` waited for `b-store` to start, and the bank stayed on one copy.

**Cause.** To finish an interrupted move, `apply` passed every store as new whenever one owned nothing, which a new one never does. The procedure
waits for new stores before it gives them ranges.

**Fix.** `apply` passes the stores whose own state shows unfinished work: unlisted, owning nothing, or incoming. The procedure plans each zone
apart, and waits only for a store that is to gain slots there. So a store that never starts holds up only its zone. A store that would take over
a removed one's ranges is now waited for too, where a dead one used to be made incoming.

Passing all stores always would have been shorter. But a new bank's zones are not always even, so an `apply` that changed nothing would have moved ranges.

**Cost.** None.

**Test.** `a_dead_store_is_replaced_while_another_zones_is_down`, in `crates/tallow/tests/operating/interrupted_changes.rs`.
