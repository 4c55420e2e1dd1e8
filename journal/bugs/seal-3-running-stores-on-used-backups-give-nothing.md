# seal-3: running stores on backups that one recovery has used give the next nothing

**Open.** It is [bolt-3](bolt-3-a-backup-serves-only-once.md), without `--store-backup`.

- **Found by** a tester of the fixes of recovery (a model), on real processes.
- **How it shows.** Three stores each lack another run, and one recovery gleans all 60 spends. They are put back on the same folders. After a second recovery, 20 of the 60 clear again, within the stated loss, though two running stores held them.
- **Cause,** by reading, and **the fix to try** are those of bolt-3: no older disk descends from a loss of which no position is intact.
- **Test.** `a_backup_that_one_recovery_has_used_serves_the_next` is expected to fail. It shows the shared cause, with a backup that is given to the command.
