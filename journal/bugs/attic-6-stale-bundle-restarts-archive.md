# attic-6: a stale bundle starts an archive again that 0.5.0 had stopped (open)

- **Found by** a tester of the archive's fixes (a model).
- **How it showed.** Under 0.5.0, apply `archive = "none"` while one sequencer is down. Upgrade, and let that one lead with its old bundle. The log names the archive again, every other sequencer and store raises an alarm, and by that alarm the core system waits while another leads. It is cellar-6 in an upgraded bank.
- **Cause.** Such a bank's ledger is that of a bank that never had an archive, whose leader begins the first one by itself.
- **Fix.** None yet. Replay of 0.5.0's entries must match its summaries, so they cannot set `archive_since`.
- **Cost.** None.
- **Test.** `an_archive_that_release_0_5_0_stopped_stays_stopped`, marked as expected to fail.
