# attic-6: a stale bundle starts an archive again that 0.5.0 had stopped

- **Found by** a tester of the archive's fixes (a model).
- **How it showed.** Under 0.5.0, apply `archive = "none"` while one sequencer is down. Upgrade, and let that one lead with its old bundle. The log names the archive again, every other sequencer and store raises an alarm, and by that alarm the core system waits while another leads. It is cellar-6 in an upgraded bank.
- **Cause.** Such a bank's ledger is that of a bank that never had an archive, whose leader begins the first one by itself.
- **First fix.** Replay of 0.5.0's entries must match its summaries, so they cannot set `archive_since`. But that release marked the place as left, so 0.6.0 began no first archive in such a place. That missed a place that could not be marked, or was emptied since.
- **Fix.** Only a bundle with [a stamp](hoist-1-a-stale-bundle-chooses-the-server.md) begins a first archive, unless the log has an `at_risk`, which no stopped archive leaves. The first fix is deleted.
- **Cost.** Bundles that an earlier release's `init` wrote must be written again before they create a bank.
- **Tests.** `an_archive_that_release_0_5_0_stopped_stays_stopped`, `a_bundle_without_a_stamp_begins_no_archive_unless_an_upgrade_has_brought_it`.
