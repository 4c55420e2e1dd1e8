# salvage-2: a fork that only a trimmed log holds is erased

**Open.**

- **Found by** reading the code, while the [choice between forks](../whom-a-recovery-hears.md) was rewritten.
- **How it shows.** One sequencer's log holds a fork with confirmed spends. It is trimmed, and every store is on the other fork. `recover` states a loss
  and keeps the stores' fork, even if nothing was spent in that. The log is then replaced, and its coins can be spent again. Copy its disk first.
- **Cause.** A store that has left a history can rejoin it only by reading a log from its start, or by copying from a peer that is on it. So
  `Inventory::has_records` ranks such a fork below every other. Yet if the log was trimmed before the two parted, it and the stores together hold every spend.
- **Tried, and undone.** The richer fork's books went on, and a store of the other fork [gleaned](../gleaning.md) the log. On real processes 45 coins that had read `UNSPENT` then stayed spent.
  But a key that both forks wrote had two records, which was worse: [glean-2](glean-2-two-feeds-under-one-number.md) and [glean-3](glean-3-two-records-under-one-key.md).
- **The fix to try.** The same, with the source's own record deleted wherever the log has one under that key, and its fork's deposit feed dropped whole. The engine cannot delete one record today.
- **Test.** `a_fork_that_only_a_trimmed_log_holds_is_kept_if_more_was_spent_in_it`, expected to fail. It checks the plan, and first shows that the same log is
  kept while it is whole. A fix needs a test of the stores too.
