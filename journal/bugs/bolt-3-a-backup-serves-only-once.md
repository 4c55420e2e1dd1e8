# bolt-3: a backup that one recovery had used was ignored by the next

- **Found by** a tester of the fixes of recovery (a model), on real processes.
- **How it showed.** Every store was lost twice, with no new backup between. The second `recover --store-backup` took nothing, named the store as missed, and all its coins cleared again under the stated loss.
- **Cause.** The first recovery wrote a loss from which no position was intact, since nothing counted what was gleaned. Any older disk might then hold spends that were given up and made again, so it counted as another history.
- **Why the check stays.** Without it one key can get two records, which is [glean-3](glean-3-two-records-under-one-key.md).
- **Fix.** The loss's `intact` counts the undamaged slots of the backups that the sources have taken. No format changes.
- **Left.** `intact` is one position for all ranges. A backup that is damaged, or further than the best of another range, is still past it. That part is **open**, and
  `the_newer_of_two_ranges_backups_serves_the_next_recovery` is expected to fail. A position for each range would change the stored form of `Loss`, which earlier releases wrote. The fix that [seal-3](seal-3-running-stores-on-used-backups-give-nothing.md) needs would cover it too.
- **Cost.** Stores took an `intact` of 0 as the sign to keep their `aside-*` files. They now keep them after any loss that leaves records short of the books.
- **A wrong test.** At first the test on real processes passed without the fix, since it began with a retry, which writes a lost record again. Every test of a backup now begins with a rival spend.
- **Tests.** `a_backup_that_one_recovery_has_used_serves_the_next`, on real processes, and `a_loss_gives_up_nothing_of_backups_that_make_every_range_whole`.
  `files_that_were_set_aside_outlast_the_rebuild_if_a_recovery_left_any_shortfall` covers the stores' files.
