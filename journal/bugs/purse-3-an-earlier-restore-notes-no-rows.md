# purse-3: a shop that 0.3.0 restored is paid again for a sale of 0.3.0

**Found by** a tester of the wallet (a model), on real processes.

**How it showed.** 0.3.0 collected a locked invoice, and restored the shop from its words. After the upgrade a second token got 0.

**Cause.** The wallet found the invoice's outputs signed, and so collected on others. Only a scan's rows could have stopped that, and 0.3.0 noted none. The first sale has no [record](../recorded-sales.md).

**Fix.** If a folder has no rows, an invoice of 0.3.0 whose counters its scan covered keeps its outputs, so the bank decides. Refusing it outright would turn away open invoices in that scan's gaps, as in [stall-4](stall-4-an-earlier-restore-lists-no-gaps.md).
A sale that 0.3.0 made on other outputs, or a folder that has found rows since, is left to [sale-6](sale-6-a-sale-from-before-the-upgrade.md).

**Cost.** An open invoice whose counters the wallet itself has used since [is refused](stub-3-an-open-invoice-on-used-counters.md).

**Test.** The wallet was rewritten since, and an old invoice is now collected on its own outputs or not at all. `an_old_invoice_is_paid_once_whichever_release_or_copy_took_the_first_token` guards that.
