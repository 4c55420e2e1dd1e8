# crank-1: a history that has remedies but no spend of its own is not pooled

**Found by** a tester of recovery (a model). It is what the fix of relic-11 left, and is older than that fix.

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

A returning node asked the same of itself, and gave up its view.

**Fix.** Stores and logs already name the last entry that wrote a record, and everything that keeps spends goes by that mark. A *remedy* now moves it too: a new key or seed, a revocation,
a freeze, a pause, new terms, or a change of operators. So such a node stays out and stops the bank, and `recover` merges its settings. A store's note from an earlier release counts any later change of its view as one.

**Turned down.** Comparing the copy's view with the leader's. A sequencer's peers do not always send theirs, so nodes and folders would each have needed a rule.

**Cost.** No format changes. The bank stops for such a node even if the last recovery had learnt of the change from the operator's folder. A remedy that a log holds only in its uncommitted tail does not count.

**Tests.** `a_store_that_returns_with_remedies_but_no_spend_of_its_own_is_pooled`, and its twin for a sequencer, on real processes. They replace a marked test on mock nodes, which set that mark by hand.
The simulator's check of that mark now expects the last claim or remedy, as exactly as it expected the last claim.
