# hinge-1: a recovery in the lost history used up the margin of the next

- **Found by** a tester of the recovery's fixes (a model), on real processes.
- **How it showed.** As [crate-2](crate-2-a-returning-zone-unseated-the-voters.md) did, if the backups were older than an earlier recovery with a node down: the zone that came back unseated the voters. Nothing was lost.
- **Cause.** The fence added a fixed 4,096 starts to what the restored disks knew. The earlier recovery had made the same leap from nearly the same count.
- **Fix.** The leap begins no lower than 16,384 times the new generation's number, which is above that of every generation that it overrules.
- **Cost.** The count has room for 262,000 generations. Starts use up the margin: a bank that has had more than 16,384 without a marker for each generation is back at the fixed leap.
- **Test.** `the_fence_passes_those_of_the_recoveries_that_the_disks_have_forgotten`.
