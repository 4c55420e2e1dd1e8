# snapshot-1: a snapshot of the disk reports a sale again (open)

**Found by** reading the fix of [wallet-4](wallet-4-a-backup-reports-a-sale-again.md) (a model).

**How it showed.** A disk is snapshotted while a token's swap has no answer. The sale is reported, the disk goes back, and the token gives 0 again.

**Cause.** The wallet's files, their times and the bank's records are then exactly those after a lost reply, when the next run must give 0.

**Fix.** None exists within the folder. A mark at the bank, such as a second swap after the report, would cost every sale a fee and still leave a
window. Giving 5 whenever a swap was a retry would cost a sale its 0 at every lost reply. The manual says to take snapshots when no token is waiting.

**Cost.** None.

**Test.** Expected to fail: `a_snapshot_does_not_call_a_token_new_that_was_under_way_when_it_was_taken`.
