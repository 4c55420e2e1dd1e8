# salvage-2: a fork that only a trimmed log holds is erased

**Fixed if the stores' fork has had no payment. Open otherwise.**

- **Found by** reading the code, while the [choice between forks](../whom-a-recovery-hears.md) was rewritten.
- **How it shows.** One sequencer's log holds a fork with confirmed spends. It is trimmed, and every store is on the other fork. `recover` states a loss
  and keeps the stores' fork, even if nothing was spent in that. The log is then replaced, and its coins can be spent again. Copy its disk first.
- **Cause.** A store that has left a history can rejoin it only by reading a log from its start, or by copying from a peer that is on it. So
  `Inventory::has_records` ranks such a fork below every other. Yet if the log was trimmed before the two parted, it and the stores together hold every spend.
- **Tried, and undone.** The richer fork's books went on, and a store of the other fork [gleaned](../gleaning.md) the log. On real processes 45 coins that had read `UNSPENT` then stayed spent.
  But a key that both forks wrote had two records, which was worse: [glean-2](glean-2-two-feeds-under-one-number.md) and [glean-3](glean-3-two-records-under-one-key.md).
- **Fixed, where no key can have two records.** A store now saves the mark of the last entry that wrote any record. If the log's history holds that mark, and no copy
  further along the store's own fork has other totals, every record that the store has or can still be fed is of the log's history. It then counts for that fork, and gleans the log.
  That is the usual fork: disks that went back, and idled until the two met. On real processes all 40 spent coins stayed spent, where none had. The feed, every retry and the audit were right through four restarts.
- **Cost.** 48 bytes in the store's note. The loss is still called unknown, and the other stores refill. A store that has skipped entries on its fork cannot tell what they wrote, and counts as one with payments.
- **Considered for the rest.** The source could glean only the keys that it lacks, which is a small change. Each key would have one record. But a spend of two coins, of which the other fork spent one,
  would be half recorded, and its retry would get a 200 or a final 400 by which input is found first. That is glean-3 again. The store's own fork must go whole.
- **The fix to try.** Read the keys of the store's fork from a log that is on it, and delete those records before gleaning. The engine cannot delete one record today. It cannot work once that log is trimmed past
  the fork too, since a record does not say which entry wrote it. Either way one fork's spends are given up, and only the amount differs.
- **Why no simple fix is sound.** The store holds the shared start and the poorer fork in one set of runs, and the log holds the richer fork's end. There are three things to do with those.
  Keeping the store alone is today's. Keeping the log alone gives up the shared start, which is nearly always more than either fork. Any union needs one record for each key that both forks wrote, and so must drop
  the whole of each spend that loses a key. But a record names neither its entry nor the other keys of its spend, which are on other stores. So only a log of the poorer fork can name them.
  A backup of a store from before the fork, and not older than the log's start, does let the richer fork be kept, if that store is started on it.
- **Tests.** `a_fork_that_only_a_trimmed_log_holds_is_kept_if_the_other_has_only_idled`, and the one after it. The simulator's judge checks each store's mark.
  `a_fork_that_only_a_trimmed_log_holds_is_kept_if_more_was_spent_in_it` now has a spend in both forks, and is expected to fail.
