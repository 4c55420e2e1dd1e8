# hoist-6: `upgrade` waited for an archive that the bank had stopped

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Apply `archive = "none"`, and leave `archive.json` in one sequencer's bundle. `upgrade` switched, waited for all of its patience, and exited with 1.
- **Cause.** The fix of winch-3 went by the bundles, as other commands did before [attic-5](attic-5-waiting-for-a-stopped-archive.md).
- **Fix.** It goes by the log, which it reads before the switch. A run that is resumed against another wire version cannot, and still goes by the bundles.
- **Cost.** None.
- **Test.** `an_upgrade_waits_for_no_archive_that_the_bank_has_stopped`.
