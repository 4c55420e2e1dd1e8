# sluice-3: a status query for an unreachable range delays the others in its batch

In a bank with two stores in each zone, all three replicas of half of the keys were paused. Then queries for one coin each were sent together, with the same result in both of two runs.

| Sent together | The queries for reachable coins took |
|---|---|
| Five for reachable coins | 5 ms |
| Those five, and one for an unreachable coin | 2.2 s for three, and 6.8 s for two |
| The same with `receipts: true`, which is not batched | 4 ms |

Every answer was right. The likely cause, which is not confirmed, is that the batch's one read waits for every range, and that the gateway batches the same queries again when it resends them.

**No test yet.**
