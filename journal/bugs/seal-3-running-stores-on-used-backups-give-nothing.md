# seal-3: running stores on backups that one recovery has used give the next nothing

- **Found by** a tester of the fixes of recovery (a model), on real processes.
- **How it showed.** Three stores each lack another run, and one recovery gleans all 60 spends. They are put back on the same folders. After a second recovery, 20 of the 60 clear again, within the stated loss, though two running stores held them.
- **Cause.** The stores had withdrawn those records, and a donor whose books had a loss gave none of them, lest a key get two records.
- **Fix.** With [pooling](../pooling.md), imports compare keys, so withdrawn records are always given. A store that a loss has passed by keeps its records until a recovery has read it.
- **Cost.** Such a store is read whole, and needs `recover` to be run where it used to refill by itself.
- **Tests.** `a_store_that_has_skipped_past_a_loss_gives_the_records_that_it_had`, `a_store_from_before_a_loss_is_read_unless_it_is_intact_or_that_recovery_read_it`.
