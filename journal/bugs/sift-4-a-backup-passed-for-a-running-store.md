# sift-4: a backup passed for a running store

- **Found by** a tester of recovery's fixes (a model), on real processes.
- **How it showed.** A recovery went on from removed stores, which stopped for good before the new ones had copied from them. Given their folders by `--store-backup`, `recover` called the bank running, and then waited for a store without end.
- **Cause.** A backup stands for its store's answer, and `is_clearing` counted every answer of a listed store as serving its slots.
- **Fix.** It leaves backups out, as the plan does. And if every owner of some range is removed and gone, the plan gives their ranges to new stores, though no history is lost.
- **What failed.** With the first half alone the command panicked, since a plan changed owners only after lost history, and so had no source. The tester's script showed that.
- **Cost.** None.
- **Tests.** `a_backup_does_not_serve_for_a_store_that_is_still_listed` and `ranges_whose_owners_are_removed_and_gone_get_new_ones_though_the_logs_are_whole`.
