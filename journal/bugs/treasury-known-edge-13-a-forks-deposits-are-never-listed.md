# treasury-known-edge-13: a recovery from a store of a fork leaves deposits out of the feed

**Found by** a tester of the treasury (a model).

**How it showed.** Each report got 200, and the feed listed none of the ten. Some melted coins stayed spent with no payout in any list.

**Cause.** The listings survive under numbers that the books skip, so a report finds its record and mends nothing, and no page read those numbers.

**Fix.** A page reads on into a gap, and passes over the rest of it only once the items have ended. The fork counted on from where the gap begins, so
they are at its start, under the numbers that they had. Listing them anew was not possible, since a payment's record is written once.

**Cost.** Up to 1,000 more look-ups for a page that meets a gap.

**The melts.** A payout is only in the ledger, but each store keeps a whole one. So a recovery now adds what the books of a source from a fork have not settled to the doubtful list, once for each quote. A fork may have run on from a restore, so that includes its last acknowledged ones. They
keep the fork's numbers, so two can share one, and a page never ends between those. New numbers in the feed would have been simpler to read, but a core system that
had read them in the fork, and matches by number, would pay twice. The command also lists those whose numbers the feed is about to pass over.

The customers were told `PAID`, so all of them are listed, although the ranges that came from the other history may show some of their coins as unspent. That is part of the unknown loss.

**What remains.** Items that the fork numbered after a jump of its own are still out of reach, and the books count none of a fork's deposits or payouts. A store that has left
the fork and kept only remnants of it has no books of it.

**Tests.** `deposits_that_survive_on_a_store_of_a_fork_are_listed` and `melts_that_survive_on_a_store_of_a_fork_are_listed`, which failed before,
`the_items_that_a_store_of_a_fork_has_under_skipped_numbers_are_listed` and `a_forks_payouts_are_each_listed_once_although_their_numbers_are_taken`.
