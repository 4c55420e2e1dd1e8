# branch-4: a wallet that 0.3.0 moved to high counters gives up an invoice's outputs

**Found by** a tester of the wallet (a model). The fix of [stall-2](stall-2-skipped-counters-pass-for-signed.md) made it, in 66b52e25.

**How it shows.** 0.3.0 restores words of 0.1.0. After the upgrade the shop takes a token for a lost locked invoice, and after a second restore another. Both payments are really received.

**Cause.** That folder does not know how far its low counters went, so it misses the invoice's outputs and collects on others. The second restore now finds them unsigned. Before, neither searched there, and the second found the first's row.

**Fix.** It is [stall-4](stall-4-an-earlier-restore-lists-no-gaps.md) on high counters, and has the same fix: the bank [records each sale](../recorded-sales.md).

**Test.** The wallet was rewritten since, and an old invoice is now collected on its own outputs or not at all. `an_old_invoice_is_paid_once_whichever_release_or_copy_took_the_first_token` guards that.
