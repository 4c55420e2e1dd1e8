# attic-1: a stale bundle moved an upgraded bank back to an archive that it had given up

- **Found by** a tester of the archive's fixes (a model).
- **How it showed.** Under 0.5.0, a bank moved from A, which was out of reach, to B, while one sequencer was down. After the upgrade that one led with its old bundle, and the bank went back to A. `verify-archive` passed on B, and a restore from B lost 20 of 20 spends at `at_risk = 0`.
- **Cause.** The fix of cellar-4 took any place that reaches `archive_since` for a copy. Moves of 0.5.0 leave that at zero.
- **Fix.** A place counts as a copy only if the last recovery has closed it. Any other needs an operator's offer. See [one archive at a time](../one-archive-at-a-time.md).
- **Cost.** Outside a recovery, a change to a copy that `apply` cannot make needs `bundles --without archive`. If 0.5.0 changed only the `endpoint`, [hoist-1](hoist-1-a-stale-bundle-chooses-the-server.md) is left.
- **Test.** `no_commit_counts_on_an_archive_that_release_0_5_0_gave_up`. The first script waited for the stale sequencer to serve, which it no longer does. A copy that only forces elections loses 20 spends before the fix, and none after.
