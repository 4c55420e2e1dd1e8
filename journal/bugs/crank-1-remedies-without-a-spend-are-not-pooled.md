# crank-1: a history that has remedies but no spend of its own is not pooled

**Found by** a tester of recovery (a model). It is **open**. It is what the fix of relic-11 left, and is older than that fix.

**How it showed.**

1. Back up every disk, and copy the operator's folder.
2. Run `rotate treasury` and `pause payouts`. Spend nothing.
3. Stop every node. Put back the disks of zones a and b, and start those.
4. From the older folder, run `recover --accept-loss 0`.
5. Start zone c, and run that again.

`status` exits with 0, and `recover` says "There is nothing to recover". A note of the replaced key gets 200, one of the new key gets 400, and a melt clears.
The same happens if the lost history is given with `--store-backup`, even beside the folder that made the changes. With one spend in step 2, both changes are kept.
[The manual](../../docs/recovery.md) says that pauses add up, and that a replaced key stays dead.

**Cause.** `is_whole` in recover/running.rs asks only whether a copy has records that the leader lacks. If none has, no plan is made, so no safeguards are merged.

**A fix to try.** Count a donor as apart if it has left the leader's history, no recovery has read it, and its safeguards or freezes would change the leader's view.
That mends the case of folders. A returning node must also keep its view and raise an alarm, as it does for spends.

**Test.** `a_copy_that_has_remedies_but_no_spend_of_its_own_needs_a_recovery`, marked as expected to fail. It has the case of a folder.
