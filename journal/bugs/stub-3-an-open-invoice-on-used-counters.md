# stub-3: a shop that 0.3.0 restored twice refuses the first token for an open invoice

**Found by** a tester of the record of sales (a model), on real processes. **Open.**

**How it showed.** 0.3.0 wrote a locked invoice, was restored, made a payment on the invoice's counters, and was restored again. After the upgrade the invoice's only token got 3. Its payer kept the money.

**Cause.** The fix of [purse-3](purse-3-an-earlier-restore-notes-no-rows.md) leaves such an invoice on its own outputs, and the bank has signed them already.

**Not fixed.** That release's scan noted nothing that tells this from a sale on those outputs. Undoing the fix would let an invoice be paid twice, which is worse than a refusal that loses nothing.

**Test.** `a_shop_that_an_earlier_release_restored_collects_an_invoice_whose_counters_it_has_used`, which is expected to fail.
