# attic-6: a stale bundle starts an archive again that 0.5.0 had stopped (partly open)

- **Found by** a tester of the archive's fixes (a model).
- **How it showed.** Under 0.5.0, apply `archive = "none"` while one sequencer is down. Upgrade, and let that one lead with its old bundle. The log names the archive again, every other sequencer and store raises an alarm, and by that alarm the core system waits while another leads. It is cellar-6 in an upgraded bank.
- **Cause.** Such a bank's ledger is that of a bank that never had an archive, whose leader begins the first one by itself.
- **Fix.** Replay of 0.5.0's entries must match its summaries, so they cannot set `archive_since`. But that release marked the place as left, and no leader now begins a first archive in such a place.
- **What is left.** A place that it could not mark, or that was emptied since, is still begun again.
- **Cost.** None.
- **Tests.** `an_archive_that_release_0_5_0_stopped_and_marked_stays_stopped`. What is left has `an_archive_that_release_0_5_0_stopped_stays_stopped`, marked as expected to fail.
