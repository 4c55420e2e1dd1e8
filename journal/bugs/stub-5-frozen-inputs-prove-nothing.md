# stub-5: after a freeze, a backup says "not paid" of a collected payment

**Found by** a tester of the wallet's fixes (a model), on real processes.

**How it showed.** `pay` gave 4, and the folder was backed up. The keyset of its inputs was frozen, and the wallet made the token from other money. In the backup, `settle` said "not paid".

**Cause.** Since [purse-4](purse-4-a-backup-with-an-unfinished-payment.md), a copy takes unspent inputs for proof that the lost wallet made no token. But a payment chooses others if its inputs are frozen, or by reading expired, and leaves the first unspent.

**Fix.** A copy never says "not paid" when it calls off a payment that is older than the copy. If it carries on instead, the bank [refuses a second token](../recorded-payments.md).

**Weighed.** A copy could withhold its verdict while an input is frozen, but after a thaw nothing shows that it was.

**Cost.** In a folder that was only moved, `settle` of an unfinished payment gives 1 and "untraced", in place of 0 and "not paid".

**Test.** `no_copy_calls_off_or_repeats_a_payment_that_its_lost_self_made_with_other_money`.
