# snapshot-1: a snapshot of the disk reports a sale again (open)

**Found by** reading the fix of [wallet-4](wallet-4-a-backup-reports-a-sale-again.md) (a model).

**How it showed.** A disk is snapshotted while a token's swap has no answer. The sale is reported, the disk goes back, and the token gives 0 again.

**Cause.** The wallet's files, their times and the bank's records are then exactly those after a lost reply, when the next run must give 0.

**No fix exists.** Take two histories. In one, the swap commits, its reply is lost, and the power fails. In the other, the disk is snapshotted at that moment, the sale is reported, and the disk goes back. The next run
sees the same files and the same bank in both, and must give 0 in the first and not in the second. A note at the bank, such as a second swap, must be made before the report or after it. A failure between the two
then loses the 0, or a rollback repeats it. The [mark](../marks.md) is no help: it says whose the swap is, not whether anybody was told. The manual has the recipe: keep a record of shipped invoices off that disk.

**Cost.** None.

**Test.** Expected to fail: `a_snapshot_does_not_call_a_token_new_that_was_under_way_when_it_was_taken`.
