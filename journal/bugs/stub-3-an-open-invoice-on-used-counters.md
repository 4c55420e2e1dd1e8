# stub-3: a shop that 0.3.0 restored twice refuses the first token for an open invoice

**Found by** a tester of the record of sales (a model), on real processes. It is a limit, which [the manual](../../CHANGELOG.md#limits-of-data-from-earlier-releases) states.

**How it showed.** 0.3.0 wrote a locked invoice, was restored, made a payment on the invoice's counters, and was restored again. After the upgrade the invoice's only token got 3. Its payer kept the money.

**Cause.** The fix of [purse-3](purse-3-an-earlier-restore-notes-no-rows.md) leaves such an invoice on its own outputs, and the bank has signed them already.

**Not fixed.** That release's scan noted nothing that tells this from a sale on those outputs. Undoing the fix would let an invoice be paid twice, which is worse than a refusal that loses nothing.

**Test.** None of its own. It is the refusal that ends [sale-6](sale-6-a-sale-from-before-the-upgrade.md).
