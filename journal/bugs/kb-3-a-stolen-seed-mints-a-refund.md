# kb-3: the thief of a revoked seed mints a stock wallet's refund

**Found by** the project's own work on theft-2, which left it as a limit. It is **open**.

**Cause.** The refund's password follows from the seed and the melt's quote alone.

**A fix is possible,** since the password can depend on the melt's coins. Every retry brings those, and no record holds them.

**An attempt.** Half of the password was a hash of the coins. The melt recorded a hash of that half as an output, which a mint needed once the seed was revoked. That stopped the thief.
But if a loss left only that record, the melt's retry got 11003 and its payout was not filed again: `a_melt_whose_payout_is_lost_is_filed_once_by_its_retry` failed.
Counting that record as a sign that the quote is paid, in `Deal::output_taken`, should mend that, and was not tried.

**Test.** `after_a_revocation_the_stolen_seed_mints_no_refund_of_its_own_quotes`, which is marked.

The attempt is in [kb-3.patch](kb-3.patch). It is not merged.
