# treasury-known-edge-13: a recovery from a store of a fork leaves deposits out of the feed

**Found by** a tester of the treasury (a model).

**How it showed.** Each report got 200, and the feed listed none of the ten. Some melted coins stayed spent with no payout in any list.

**Cause.** The listings survive under numbers that the books skip, so a report finds its record and mends nothing, and no page reads those numbers.

**It is open.** No fix has been tried. A page could read a skipped number that has an item. The test shows the deposits, not the melts.

**Test.** `deposits_that_survive_on_a_store_of_a_fork_are_listed`, which is expected to fail.
