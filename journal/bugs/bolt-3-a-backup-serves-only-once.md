# bolt-3: a backup that one recovery has used is ignored by the next

**Open.**

- **Found by** a tester of the fixes of recovery (a model), on real processes.
- **How it shows.** Every store is lost twice, with no new backup between. The second `recover --store-backup` takes nothing, names the store as missed, and all its coins clear again under the stated loss.
- **Cause.** The first recovery writes a loss from which no position is intact, since nothing counts what was gleaned. Any older disk may then hold spends that were given up and made again, so it counts as another history.
- **Why the check stays.** Without it one key can get two records, which is [glean-3](glean-3-two-records-under-one-key.md).
- **The fix to try.** Have the loss list the whole lots that its sources took, so that a disk at or before such a lot still descends. It changes the log's format, and was not tried.
- **Test.** `a_backup_that_one_recovery_has_used_serves_the_next` is expected to fail.
