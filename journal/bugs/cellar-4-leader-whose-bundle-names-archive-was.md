# cellar-4: commits counted on an archive that was given up

- **Found by** a tester of the archive (a model).
- **How it showed.** A machine was down while a dead bucket was given up. When both came back and it led, it confirmed spends against the old bucket, and a restore from the new one lost them at `at_risk = 0`.
- **Cause.** A place counted as left only if it said so, and one that was given up never does.
- **Fix.** Commits count only on the place that the log names. See [one archive at a time](../one-archive-at-a-time.md), which also has the attempt that failed.
- **Cost.** The ledger and the archive's objects have one more field each.
- **Test.** `no_commit_counts_on_an_archive_that_was_given_up`. The tester's script needs a leader with the old bundle, which no longer serves. In a copy that goes on without one, no coin cleared twice.
