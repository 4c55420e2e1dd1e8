# sale-3: a lost reply and a `rescan` made a shop refuse good tokens

**Found by** a tester of [marks](../marks.md) (a model). The fix of [clients-4](clients-4-a-restored-shop-and-its-invoices.md) made it.

**How it showed.** A sale's reply was lost, and the shop ran `rescan`. Another customer's only token, for an older invoice of the same price, then got 3.

**Cause.** The scan found the coins of the wallet's own unanswered swap, and noted them as a lost copy's. We had seen that, and wrongly thought it too rare to matter.

**Fix.** Outputs that a swap in flight awaits are not noted, and their counters stay in doubt. They may yet be a copy's, signed for another swap. The answer to the wallet's own begins the scan again, which then notes
whatever that answer has not explained.

**Cost.** None.

**Test.** No scan judges a sale any more. `a_shop_that_was_never_copied_sells_each_invoice_that_is_paid_exactly_once` mixes lost replies with rescans, and allows no good token to be refused.
