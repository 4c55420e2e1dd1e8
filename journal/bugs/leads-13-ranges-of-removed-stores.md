# leads-13: `recover` waited for ever for stores that had been removed

- **Found by** a tester who followed up leads (a model), on real processes.
- **How it showed.** The logs were lost just after every store was replaced. The new stores' checkpoints were from before the ranges changed hands. `recover`
  took the loss, and no payment cleared.
- **Cause.** It counted a store that held a range as its source, and then waited for an owner. Only `apply` moved ranges.
- **Fix.** The recovery [finishes the move](../changes-in-a-lost-history.md): a removed store's ranges pass to the one of its zone that holds them.
- **Cost.** None.
- **Test.** `a_move_that_was_finished_in_lost_history_gives_the_ranges_to_the_stores_that_hold_them`.
