# graft-2: `status` overstates how many stores may fail

**Found by** a model that tested a bank of real processes.

**How it showed.** With a store and two spares in each zone, `status` said that 8 stores could fail in turn. The seventh failure stopped payments. `margin` in JSON had the same number.

**Cause.** It counted the spares of every zone. But when the last zone's replica dies, its spares have nothing to copy from.

**Fix.** The count leaves out the spares of the serving zone that has the most, which the worst order keeps for last. That bank now shows 6.

**Tests.** `the_count_of_store_failures_is_that_of_the_worst_order` compares the count with a search of every order.
`apply_leaves_a_healed_zone_alone_until_its_store_is_back` had expected the wrong count of 5 for one spare in each zone, and now expects 4.
