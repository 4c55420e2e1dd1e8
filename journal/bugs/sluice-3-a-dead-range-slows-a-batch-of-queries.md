# sluice-3: a status query for an unreachable range delays the others in its batch

In a bank with two stores in each zone, all three replicas of half of the keys were paused. Then queries for one coin each were sent together, with the same result in both of two runs.

| Sent together | The queries for reachable coins took |
|---|---|
| Five for reachable coins | 5 ms |
| Those five, and one for an unreachable coin | 2.2 s for three, and 6.8 s for two |
| The same with `receipts: true`, which is not batched | 4 ms |

Every answer was right.

**Cause.** A batch's one read waits for every range, and the signer splits a batch that is 250 ms late. But once a signer reports that a range has no store, its gateways withdraw any request that is late
by far less, and rest it for 2 s and more. The queries of a batch rested together, came back in one message, and were batched again.

**Fix.** A signer forms no batches while it reports that. Queries that are under way when a range is lost can still rest once.

**Test.** `while_a_range_has_no_store_a_query_for_it_holds_up_no_other`. The run on real processes was not repeated.
