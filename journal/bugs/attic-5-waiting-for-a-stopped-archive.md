# attic-5: commands waited for an archive that the bank had stopped

- **Found by** a tester of the archive's fixes (a model).
- **How it showed.** After `archive = "none"`, a sequencer with its old bundle led. `pause payouts` waited 30 s, and failed with "it is not archived yet".
- **Cause.** Since the fix of cellar-6 that leader writes nothing, but commands still waited for the archive in its bundle.
- **Fix.** They go by the log.
- **Cost.** None.
- **Test.** `no_command_waits_for_an_archive_that_the_bank_has_stopped`.
