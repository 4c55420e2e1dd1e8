# salvage-2: a fork that only a trimmed log holds is erased

- **Found by** reading the code, while the [choice between forks](../whom-a-recovery-hears.md) was rewritten.
- **How it shows.** One sequencer's log holds a fork with confirmed spends. It is trimmed, and every store is on the other fork. `recover` states a loss
  and keeps the stores' fork, even if nothing was spent in that. The log is then replaced, and its coins can be spent again. Copy its disk first.
- **Cause.** A store that has left a history can rejoin it only by reading a log from its start, or by copying from a peer that is on it. So
  `Inventory::has_records` ranked such a fork below every other. Yet if the log was trimmed before the two parted, it and the stores together hold every spend.
- **Fix.** That rank is deleted. The richer fork's books go on, a store of the other fork is the source, and it first [gleans](../gleaning.md) the log.
  So the coins of both forks stay spent, but for any that were spent between the fork and the log's trim, or after the last entry that the log knows to be committed.
- **Not taken.** Having the store go back to where the forks parted. No node has the books of that position any more.
- **Cost.** The log is read once for each range. The loss stays unknown, since the other fork's records exceed the books.
- **Tests.** `a_fork_that_only_a_trimmed_log_holds_is_kept_if_more_was_spent_in_it` for the plan, and `a_source_gets_what_no_store_has_from_a_trimmed_log` for the store.
- **On real processes.** A trimmed log held a fork of 50 spends, and the stores one of 15, with 5 coins in both. Before the fix 45 coins read `UNSPENT` after the recovery. Now none does, and the audit passes.
