# relic-14: a restore at `at_risk = 0` reports an unknown loss (open)

- **Found by** a tester of recovery (a model). It is part of kb-33.
- **How it showed.** `recover` notes that the missing payments are worth at most 0 unless the bucket has gone back, and then calls the loss unknown. It holds mints, and skips payout numbers.
- **Cause.** The bound is only printed.
- **Why it is open.** Take the same archive in two worlds. In one the region died after its last object. In the other the bank went on: the bucket has gone back, was given up (kb-11), or is a copy that lags.
  With every disk lost, `recover` has the same input in both. To report no loss in the second would give new payouts the numbers of paid ones, and let cancelled deposits be minted. A needless hold is the smaller harm.
- **What helps.** `--last-payout` keeps the numbers from jumping, and `resume-mints` ends the hold.
- **Not tried.** A flag by which the operator vouches for the bucket.
- **Test.** `a_restore_with_nothing_at_risk_reports_no_loss`, which is expected to fail.
