# relic-14: a restore at `at_risk = 0` reports an unknown loss (open)

**Found by** a tester of recovery (a model).

**How it showed.** `recover` says that the missing payments are worth at most 0, and also that the loss is unknown. It holds mints, and skips payout numbers.

**Cause.** The bound is only printed. It holds unless the bucket has gone back, and with every disk lost nothing can show that it has not.

**Why it is open.** No fix was tried. To record no loss on `--accept-loss 0` would reuse payout numbers after a bucket has gone back, so it needs a word of its own from the operator.

**Test.** `a_restore_with_nothing_at_risk_reports_no_loss`, which is expected to fail.
