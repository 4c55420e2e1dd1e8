# strand-1: the backup of a store that a recovery has listed again is refused

- **Found by** a tester of recovery's fixes (a model). It is what the fix of [sift-4](sift-4-a-backup-passed-for-a-running-store.md) left.
- **How it showed.** A recovery left the ranges to removed stores. The operator ran `bundles` and `apply`, and those stores died before the new ones had copied from them. `recover --store-backup` said that they
- **Cause.** Only the folder of a removed store was taken, and those commands had listed the stores again.
- **Fix.** Any node's folder is taken, and ends the wait for it. A folder only gives records, so it does no harm if its owner is merely cut off.
- **Cost.** None.
- **Tests.** `the_backup_of_a_dead_store_that_the_plan_has_dropped_is_taken_though_it_is_still_listed`, `the_folder_of_a_listed_store_is_read_and_ends_the_wait_for_it`.
