# branch-1: a backup of a wallet that 0.3.0 restored sold an invoice twice

**Found by** a tester of the wallet (a model). The first fix of [stall-2](stall-2-skipped-counters-pass-for-signed.md) made it, in 66b52e25.

**How it showed.** The shop was backed up, and took a token for a lost locked invoice. The backup gave 0 for a second.

**Cause.** The sale went on counters that the folder took for signed, and a scan notes a copy's sale only on others. The bank refused the second token, and the wallet took that for a sign that some other swap had the counters.

**Fix.** That fix is undone: no sale goes on counters that the folder takes for signed.

**Cost.** [stall-4](stall-4-an-earlier-restore-lists-no-gaps.md) is open again.

**Test.** The wallet was rewritten since, and an old invoice is now collected on its own outputs or not at all. `an_old_invoice_is_paid_once_whichever_release_or_copy_took_the_first_token` guards that.
