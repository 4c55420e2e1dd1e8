# bolt-3: a backup that one recovery had used was ignored by the next

- **Found by** a tester of the fixes of recovery (a model), on real processes.
- **How it showed.** Every store was lost twice, with no new backup between. The second `recover --store-backup` took nothing, named the store as missed, and all its coins cleared again under the stated loss.
- **Cause.** A disk that was past a loss's `intact` counted as another history, and gave nothing. Counting backups in `intact` mended only part, since that is one position for all ranges.
- **Fix.** With [pooling](../pooling.md), a folder is read whatever its history.
- **Cost.** The folder is read whole.
- **Tests.** `a_backup_that_one_recovery_has_used_serves_the_next`, `the_newer_of_two_ranges_backups_serves_the_next_recovery`.
