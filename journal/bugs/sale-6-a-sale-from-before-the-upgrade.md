# sale-6: a sale from before the upgrade can be paid again (open)

**Found by** the author of [recorded sales](../recorded-sales.md) (a model), by reasoning, and then shown on the wallet's rig. It is what is left of [sale-1](sale-1-a-snapshot-is-paid-twice.md), [copy-6](copy-6-a-token-without-its-invoice.md) and their kin.

**How it shows.** A wallet or a bank of 0.3.0 collects an invoice. After the upgrade the shop goes back to a snapshot from before that sale, and a second token gets 0, if either swap is on other outputs than the invoice's. Both payments are really received.

**Cause.** The first swap named no sale, or the bank ignored the name.

**It is open.** The bank holds nothing that ties that swap to the invoice, so no exact fix exists. The wallet keeps its old caution for such invoices, which covers backups and rescanned snapshots whose scan finds the sale's coins in a row. sale-1 has the two attempts to go further.

**Test.** Expected to fail: `a_snapshot_takes_no_second_payment_after_an_earlier_release_took_the_first`.
