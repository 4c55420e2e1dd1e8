# relic-14: a restore at `at_risk = 0` reports an unknown loss

- **Found by** a tester of recovery (a model). It is part of kb-33.
- **How it showed.** `recover` notes that the missing payments are worth at most 0 unless the bucket has gone back, and then calls the loss unknown. It holds mints, and skips payout numbers.
- **Cause.** The bound is only printed.
- **Why the bank cannot know.** Take the same archive in two worlds. In one the region died after its last object. In the other the bank went on: the bucket has gone back, was given up (kb-11), or is a copy that lags.
  With every disk lost, `recover` has the same input in both. To report no loss in the second would give new payouts the numbers of paid ones, and let cancelled deposits be minted. A needless hold is the smaller harm.
- **What was built.** Only the operator knows which world it is, so `--archive-is-current` says so, as `--disks-are-current` does for disks. The restore then records no loss.
  It needs a whole archive whose last object from the bank has `at_risk = 0`. A silent node, or a mark beyond the archive, still makes the loss unknown.
- **A wrong guess.** The first try read that limit from the archive's last object. But a recovery closes the archive with an object that has none, so the proof vanished under the run's own fence. It now looks behind those objects.
- **Tests.** `a_restore_from_an_archive_that_is_called_current_loses_nothing_and_holds_no_mints`. Without the flag, `a_restore_with_nothing_at_risk_reports_no_loss` is expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Ask the core system for its mark.** A mark past the archive proves a loss, but one within it proves nothing, since swaps leave the core system no trace.
- **Use the age of the last object.** The bank may have gone on for a moment only.

**Verdict:** it stands. "Unknown" is true of what `recover` has read.
