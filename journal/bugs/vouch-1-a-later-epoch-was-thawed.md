# vouch-1: a recovery thawed an epoch that was opened after the backup

- **Found by** a tester of the hold (a model), on real processes. The fix of operator-12 had missed it.
- **How it showed.** An epoch began after the backup, and was frozen. After the recovery log time opened it again, and its coins cleared.
- **Cause.** An [amendment](../changes-in-a-lost-history.md) took the later view's new epochs only if they had a new seed.
- **Fix.** It also takes them if one is frozen.
- **Cost.** None.
- **Test.** `an_epoch_that_was_opened_and_frozen_after_the_backup_stays_frozen`.
