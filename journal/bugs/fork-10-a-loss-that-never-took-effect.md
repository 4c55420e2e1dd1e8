# fork-10: finishing an interrupted run erased the only full store

- **Found by** a tester of forks (a model), on real processes.
- **How it showed.** A run accepted a loss while a store was down, and was interrupted before its generation committed. The store was started.
  The second run finished the first, and the store dropped every spend that it alone held.
- **Cause.** The loss that the first run had written down made the store a stray, though it had never taken effect.
- **Fix.** Only losses that have taken effect keep a store from being a source. The interrupted log goes on as it is only if that drops no
  fuller replica. Otherwise the second run names its sources afresh.
- **Not done.** The tester expected "Nothing is lost". Abandoning the interrupted generation would say so, and can be false: entering it
  made the sequencers forget their damage and the marks that they lacked, and the loss does not record why it was unknown. So the verdict
  stays the first run's, and no record is lost.
- **Cost.** The audit allows for records that the first run gave up and the second kept.
- **Test.** `the_loss_that_an_interrupted_run_wrote_down_costs_no_store_that_has_turned_up_its_records`.
