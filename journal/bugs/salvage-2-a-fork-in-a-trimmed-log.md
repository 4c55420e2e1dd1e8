# salvage-2: a fork that only a trimmed log holds is erased

**Open.**

- **Found by** reading the code, while the [choice between forks](../whom-a-recovery-hears.md) was rewritten.
- **How it shows.** One sequencer's log holds a fork with confirmed spends. It is trimmed, and every store is on the other fork. `recover` states a loss
  and keeps the stores' fork, even if nothing was spent in that. The log is then replaced, and its coins can be spent again. Copy its disk first.
- **Cause.** A store that has left a history can rejoin it only by reading a log from its start, or by copying from a peer that is on it. So
  `Inventory::has_records` ranks such a fork below every other. Yet if the log was trimmed before the two parted, it and the stores together hold every spend.
- **The fix to try.** Let a store keep its records and read the log from where the forks parted. Its own fork's records would then exceed the books, as
  they may after other losses.
- **Test.** `a_fork_that_only_a_trimmed_log_holds_is_kept_if_more_was_spent_in_it`, expected to fail. It checks the plan, and first shows that the same log is
  kept while it is whole. A fix needs a test of the stores too.
