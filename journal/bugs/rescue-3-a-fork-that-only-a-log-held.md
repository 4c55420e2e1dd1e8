# rescue-3: `recover` said that it kept a fork, and erased its only copy

- **Found by** a tester of the new recovery (a model), on real processes. The fix of fork-11 had missed it, and made the report false.
- **How it showed.** Every store had idled on a restored fork, and one sequencer's whole log held 40 later spends. `recover` chose that log's books, took
  the stores as sources, and replaced the log. All 40 coins cleared again.
- **Cause.** The history was chosen by its books, with no thought of whether any store could get its records.
- **Fix.** If the log reaches back to its start, it goes on. Stores on the other fork withdraw their records, and read it from there. If it is trimmed and no
  store can follow it, it is not chosen, and is named as the history that is erased.
- **Still so.** In that second case its spends are lost, though the log has them. Keeping them needs a store that takes on the records of both forks.
- **Cost.** Payments wait while the whole log is read.
- **Tests.** `stores_that_idled_on_a_fork_read_the_spends_from_the_only_log_that_has_them`,
  `a_fork_that_only_a_log_holds_is_kept_if_stores_can_read_it_from_its_start_and_is_otherwise_named_as_lost`.
