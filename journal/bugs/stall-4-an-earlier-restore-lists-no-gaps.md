# stall-4: a wallet that 0.3.0 restored gives up an invoice's outputs

**Found by** a tester of the wallet (a model).

**How it shows.** 0.3.0 restored a shop from its words. After the upgrade it takes a token for a lost locked invoice, and after a second restore another. Both payments are really received.

**Cause.** 0.3.0 did not list the gaps that its scan crossed as unsigned, so the invoice's counters pass for signed.

**Fix.** The bank [records each sale](../recorded-sales.md) and refuses the second token, whichever outputs the first bought. No further scan is needed. If 0.3.0 itself took the first token, that is [sale-6](sale-6-a-sale-from-before-the-upgrade.md).

**What failed.** The first fix of [stall-2](stall-2-skipped-counters-pass-for-signed.md) mended it, made worse bugs, and was undone.

**Test.** The wallet was rewritten since, and an old invoice is now collected on its own outputs or not at all. `an_old_invoice_is_paid_once_whichever_release_or_copy_took_the_first_token` guards that.
