# final-1: after a plain `receive`, a restored shop refuses the token that paid its locked invoice

**Found by** the tester who checked the promises after the fixes (a model).

**How it showed.** `receive TOKEN` gave 5, and then `receive TOKEN --invoice` gave 3. Without the first command it gives 5.

**Cause.** The fix of till-1 adopts an earlier deal for a recalled invoice only if that deal cleared. One that a lost copy had received names no invoice.

**Fix.** `receive --invoice` writes the invoice into the earlier deal, however that ended. The receipts that it holds are then read against the invoice, as they would have been had that come first. If they bear
the invoice's signature, the invoice is noted as paid, so a second token is refused too.

**Cost.** None.

**Test.** `the_token_that_paid_is_known_whichever_token_came_first_without_the_invoice`.
