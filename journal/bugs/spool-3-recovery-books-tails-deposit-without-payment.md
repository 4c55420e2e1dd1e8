# spool-3: A recovery books a tail's deposit without its payment id, so one payment is still minted twice

**Found by** a tester of the fixes to recovery (a model).

**How it showed.** Only the leader wrote a deposit's claim before the power failed. A later recovery pooled it. The same payment was then reported for a second request, and both
were minted: 2,048 for a payment of 1,024. A rival history's committed deposit did the same.

**Cause.** Two histories give one number to different deposits, so pooling left out the whole epoch of the feed. The record of the payment's id is in that epoch.

**Fix.** Pooling keeps that record as a [displaced](../displaced-records.md) one, from tails, logs and stores alike. A report for another request gets 90001, and a tail's claim for another request is dropped.

**Cost.** One more look-up for each report.

**Tests.** `a_payment_whose_deposit_is_pooled_funds_no_other_request` for a committed deposit, and `a_claim_is_dropped_if_another_has_used_its_payment_or_the_name_of_its_sale` for a tail's. The tester's script was not kept.
