# rescue-1: `recover` waited for ever for stores that read the log again

- **Found by** a tester of the new recovery (a model) on real processes, and at the same time by the simulator's new hot backups. The fix of operator-6 caused it.
- **How it showed.** Every store lacked a run, and the only whole log had no quorum. `recover` counted entries for as long as anyone waited.
- **Cause.** That sequencer did not know that its last entry was committed, so each pass stopped one short and began again. The repeats counted as progress.
- **Fix.** Only a new furthest entry is progress. After 10 s without any, the log goes on in a new generation with no loss, and the stores finish then.
- **Cost.** Those 10 s.
- **Test.** `no_loss_is_offered_while_a_log_that_reaches_back_to_its_start_can_make_the_stores_whole`, and the simulator's `hot-backups`.
