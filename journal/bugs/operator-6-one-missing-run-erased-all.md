# operator-6: one missing run cost every record

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** Three stores were restored from copies made while they ran, so each lacked its newest run. The logs reached back to the first entry.
  `recover` offered only the loss of everything, and then deleted the sound runs.
- **Cause.** Two faults. A source with damage that no peer could repair discarded whole slots, and a new run spans them all. And only a store at
  position zero could use a log from its start.
- **Fix.** A source now cuts out only the parts that cannot be read. And a store with gaps that no peer can fill opens a second stream from position
  zero, for those slots alone. Adding a record twice changes nothing, so it keeps what it has and goes on serving the rest. The bank mends itself
  with no operator, and `recover` waits for that and offers no loss.
- **What that broke.** The simulator's hot backups (seed 7049 at the time) lost a deposit's item and kept its output, which is in another run. The deposit
  could then never be listed again. So the feed's outputs are cut wherever its items are.
- **What we did not do.** Refuse, and tell the operator to empty a store: that throws away the sound runs on the strength of a log that may then be trimmed.
  Rewind the store to position zero: a store that got its slots in a move cannot replay them.
- **The same mistake elsewhere.** A start deleted every run that the manifest does not list, though in a copy of a running store that can be the merge of
  the missing ones. Those are now set aside. Files that were set aside were deleted once an accepted loss made the store complete, and a second
  setting aside wrote over the first. Both are now kept. No command reads them back.
- **Still so.** If the log is trimmed and each store lacks a *different* run, the source's is lost, though its peers hold those records. That needs a
  copy from peers that are not complete.
- **Cost.** None on a payment's path but one test in each turn of a store.
- **Tests.** `stores_that_all_lack_a_run_read_it_from_a_log_that_reaches_back_to_its_start`, `a_source_that_lacks_a_run_keeps_all_of_its_others`,
  `no_loss_is_offered_while_a_log_that_reaches_back_to_its_start_can_make_the_stores_whole`.
