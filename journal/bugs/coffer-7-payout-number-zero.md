# coffer-7: a rejection under the number 0 was owed twice

**Found by** a tester of the bank's answers (a model).

**Symptom.** A rejection with the number 0 refunded a payout, and the statement went on counting the payout as owed.

**Cause.** Any number up to the last that an earlier release had dropped may be off the file, and in a new bank that last number is 0.

**Fix.** No payout has the number 0, so it gets a 503 like any wrong one. It costs nothing.

**What remains.** The bank cannot check a quote against a number whose payout an earlier release dropped, or a loss took. A wrong one of those still refunds once, and leaves the payout counted.

**Test.** `no_payout_is_rejected_under_the_number_zero`.
