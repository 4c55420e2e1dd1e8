# purse-1: a restore takes the first high counters for signed

**Found by** a tester of the wallet (a model), on real processes.

**How it showed.** A shop on high counters wrote a locked invoice on the first of them, and was restored from its words. It took a token on other outputs, and a backup then gave 0 for a second.

**Cause.** A scan lists the gap before a signed counter from its last one, which was still low. So the invoice's counters passed for signed. It is [stall-2](stall-2-skipped-counters-pass-for-signed.md) on high counters.

**Fix.** The bank [records each sale](../recorded-sales.md), whatever its outputs are. The list is unchanged: the payer of a locked invoice knows the payee by its key.

**Test.** The wallet was rewritten since, and an old invoice is now collected on its own outputs or not at all. `an_old_invoice_is_paid_once_whichever_release_or_copy_took_the_first_token` guards that.
