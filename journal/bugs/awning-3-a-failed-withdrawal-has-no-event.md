# awning-3: a withdrawal that fails has no event, so the feed's last word is withdrawn

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Withdraw, and stop the server. Have the core system `reject` the payout and `cancel` its refund. The withdrawal becomes `failed`, and the feed ends with `withdrawn`.

**How bad.** reject, then cancel of the refund, as treasury.md advises; or coins that expire.

**Cause.** Ending::Refused records nothing for a withdrawal.

**Fix.** A withdrawal that ends as refused records the new kind `failed`, which the feed calls `withdrawal_failed`. The one place that all withdrawals pass does that.

**Cost.** A new kind of event. Withdrawals that failed earlier get none.

**Test.** `a_withdrawal_that_fails_is_in_the_feed`.
