# witness-1: two stores that hung just before the backups pass for witnesses

- **Found by** a tester of the fix of roll-1 (a model), on real processes, in 2 of 2 runs.
- **How it showed.** A store hung in each of two zones, 2 s before the backups. Five coins were spent, all else was restored, and the stores woke. Plain `recover` said
  "Nothing is lost", and all five cleared again. If those stores were restarted, it refused.
- **Cause.** `is_witnessed` takes stores in two zones that have not stopped for proof, if they are under a minute of log time behind the backups. These were never sent the spends.
  It is what the fix of vouch-3 leaves, and audit-1 is of the same kind.
- **Fix.** [Only logs prove](../what-proves-nothing-lost.md) that nothing is lost. These stores answer just as two that kept up do, so neither kind can count.
- **Cost.** Any loss of two logs needs `--accept-loss`, which may be 0.
- **Tests.** `stores_that_hung_through_a_backup_and_its_restore_do_not_show_that_nothing_is_lost`, on real processes, and `only_two_current_logs_show_that_nothing_is_lost`.
  The test that demanded that two running stores count was wrong, and the second replaces it.
