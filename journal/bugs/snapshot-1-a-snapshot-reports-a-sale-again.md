# snapshot-1: a snapshot of the disk reports a sale again

**Found by** reading the fix of [wallet-4](wallet-4-a-backup-reports-a-sale-again.md) (a model).

**How it showed.** A disk is snapshotted while a token's swap has no answer. The sale is reported, the disk goes back, and the token gives 0 again.

**Cause.** The wallet's files, their times and the bank's records are then exactly those after a lost reply, when the next run must give 0.

**Without an id, no fix exists.** Take two histories. In one, the swap commits, its reply is lost, and the power fails. In the other, the disk is snapshotted at that moment, the sale is reported, and the disk goes back. The next run
sees the same files and the same bank in both, and must give 0 in the first and not in the second. A note at the bank, such as a second swap, must be made before the report or after it. A failure between the two
then loses the 0, or a rollback repeats it. The [mark](../marks.md) is no help: it says whose the swap is, not whether anybody was told.

**Fix.** Change what 0 means. With `--order` it says "this order is paid", however often it is asked, and the caller ships once for each id. The bank then holds the two facts that a snapshot could get wrong:
one token pays one order, and one order is paid by one token. Every recipe for shops uses it.

**Cost.** The caller must keep its own record of what it has shipped, which a shop has anyway.

**Test.** `a_snapshot_gives_each_order_the_outcome_that_it_had`.
