# seal-3: running stores on backups that one recovery has used give the next nothing

**Open.**

- **Found by** a tester of the fixes of recovery (a model), on real processes.
- **How it shows.** Three stores each lack another run, and one recovery gleans all 60 spends. They are put back on the same folders. After a second recovery, 20 of the 60 clear again, within the stated loss, though two running stores held them.
- **Cause.** The stores skip to the running log, and withdraw what they had. A donor whose books have a loss gives no withdrawn records, which is the fix of [glean-3](glean-3-two-records-under-one-key.md).
  It was wrongly taken for [bolt-3](bolt-3-a-backup-serves-only-once.md), whose fix leaves it as it was.
- **Tried.** Without that condition in `Replica::freeze_remains`, the tester's script keeps 60 of 60. It was not kept. An import leaves out only rows that are the same in every byte, so a coin that the loss freed and that
  was spent again would get two records. Nothing shows which records of a damaged disk the first recovery took.
- **The fix to try.** Give withdrawn records, and backups that a loss has stranded, as a kind of lot that is taken last and adds no key that the source has. It needs the engine, the messages and the simulator's judge to change together.
- **Test.** `a_store_that_has_skipped_past_a_loss_gives_the_records_that_it_had` is expected to fail.
