# strand-1: the backup of a store that a recovery has listed again is refused (open)

- **Found by** a tester of recovery's fixes (a model). It is what the fix of [sift-4](sift-4-a-backup-passed-for-a-running-store.md) left.
- **How it showed.** A recovery left the ranges to removed stores. The operator ran `bundles` and `apply`, and those stores died before the new ones had copied from them. `recover --store-backup` said that they
  had not been removed, and without their folders it waited for them. The bank stayed stopped, and nothing was lost.
- **Cause.** Those commands copy the view's members into the roster, which is how `recover` tells what was removed.
- **A way out** worked in one run: list the old machines in `bank.toml` again, run `bundles`, start them on those folders, take them out, and `apply`.
- **No fix was tried.** One could take the backup of a silent store that `bank.toml` does not name. But the folder's owner may only be cut off, and each of the last three changes to what counts as removed left or made a bug.
  The manual had promised too much, and was corrected.
- **Test.** `the_backup_of_a_dead_store_that_the_plan_has_dropped_is_taken_though_it_is_still_listed`, which is expected to fail. It reaches the same roster and plan by a shorter way.
