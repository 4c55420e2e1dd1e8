# treasury-known-edge-13: a recovery from a store of a fork leaves deposits out of the feed

**Found by** a tester of the treasury (a model).

**How it showed.** Each report got 200, and the feed listed none of the ten. Some melted coins stayed spent with no payout in any list.

**Cause.** The listings survive under numbers that the books skip, so a report finds its record and mends nothing, and no page read those numbers.

**Fix.** A page reads on into a gap, and passes over the rest of it only once the items have ended. The fork counted on from where the gap begins, so
they are at its start, under the numbers that they had. Listing them anew was not possible, since a payment's record is written once.

**Cost.** Up to 1,000 more look-ups for a page that meets a gap.

**What remains.** Items that the fork numbered after a jump of its own are still out of reach, and the books count none of a fork's deposits. The
fork's melts stay lost payouts, which `recover` names as such: their coins may stay spent, and their customers hold the quotes. A payout is only in the ledger, so
the recovery would have to take the fork's owed ones from that store into the doubtful list. That has not been tried.
`melts_that_survive_on_a_store_of_a_fork_are_listed` shows it, and is expected to fail.

**Tests.** `deposits_that_survive_on_a_store_of_a_fork_are_listed`, which failed before, and
`the_items_that_a_store_of_a_fork_has_under_skipped_numbers_are_listed`.
