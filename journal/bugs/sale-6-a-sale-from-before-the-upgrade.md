# sale-6: a sale from before the upgrade could be paid again

**Found by** the author of [recorded sales](../recorded-sales.md) (a model), by reasoning, and then shown on the wallet's rig. It is what is left of [sale-1](sale-1-a-snapshot-is-paid-twice.md), [copy-6](copy-6-a-token-without-its-invoice.md) and their kin.

**How it shows.** A wallet or a bank of 0.3.0 collects an invoice. After the upgrade the shop goes back to a snapshot from before that sale, and a second token gets 0, if either swap is on other outputs than the invoice's. Both payments are really received.

**Cause.** The first swap named no sale, or the bank ignored the name.

**Fix.** The bank holds nothing that ties that swap to the invoice but its outputs. So an invoice without a mark key, which only 0.3.0 and earlier wrote, is collected on its own outputs or not at all, and the bank refuses the second token.
The wallet used to fall back on other outputs, and guess from its scans whether that was safe. [sale-1](sale-1-a-snapshot-is-paid-twice.md) has the two attempts to guess better.

**What remains.** If the old release took the first token without knowing its invoice, as after a restore, it used neither the outputs nor a name. No record of that sale exists anywhere.

**Cost.** Such an invoice lapses when its keyset stops issuing. Its token is refused, and stays its payer's.

**Test.** `a_snapshot_takes_no_second_payment_after_an_earlier_release_took_the_first`, in `crates/tallow/tests/payments/upgrade.rs`.
