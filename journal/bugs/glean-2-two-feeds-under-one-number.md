# glean-2: after a fork's log was gleaned, confirmed deposits were in no feed

- **Found by** a tester of the new recovery (a model), on real processes. The fix of salvage-2 caused it.
- **How it showed.** Each fork had given the numbers 1 to 6 to its own deposits. After the recovery the feed had six of the twelve, and sending the other reports again listed nothing.
- **Cause.** An item's key is its number, so the union had two items under one key. The hidden one's other records still said that it was listed.
- **First fix.** Such a source left the feed out of what it gleaned, and the script passed. That missed the cause, which [glean-3](glean-3-two-records-under-one-key.md) then showed for coins.
- **Fix.** A source that has another history's records gleans nothing, and the first fix is gone.
- **Test.** [Pooling](../pooling.md) has replaced that fix, and takes no feed from a fork. `a_fork_that_only_a_trimmed_log_holds_is_pooled_with_the_stores` guards that, and
  `deposits_that_survive_on_a_store_of_a_fork_are_listed` sends the reports again on real processes.
