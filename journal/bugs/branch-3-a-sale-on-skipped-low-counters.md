# branch-3: with a fee, a backup on high counters sold an invoice twice

**Found by** a tester of the wallet (a model). The first fix of [stall-2](stall-2-skipped-counters-pass-for-signed.md) made it, in 66b52e25.

**How it showed.** Words of 0.1.0 were restored, backed up, and paid for a lost locked invoice. The backup gave 0 for a second token.

**Cause.** That of [branch-1](branch-1-a-sale-on-unlisted-counters.md), on the low counters that the wallet had skipped. Without a fee, the second swap happened to leave a row of the same amount.

**Fix.** Those counters are now listed as unsigned, so a scan notes a sale on them.

**Cost.** None.

**Test.** The wallet was rewritten since, and an old invoice is now collected on its own outputs or not at all. `an_old_invoice_is_paid_once_whichever_release_or_copy_took_the_first_token` guards that. It has no fee.
