# lane-4: a second token's claim hid the token that had paid

**Found by** a tester of the fixes to the wallet (a model). The fix of [final-2](final-2-two-tokens-pay-a-recalled-invoice.md) made it.

**How it showed.** A restored shop took a second payer's token by plain `receive`. The token that had paid the invoice before the restore then got 3.

**Cause.** The second token's claim made the invoice paid, and a token for a paid invoice was refused unasked.

**Fix.** That of the second half of [sale-1](sale-1-a-snapshot-is-paid-twice.md): it is asked about first, and gets 5. The shop has both payers' money, and says so of both tokens.

**Cost.** That of sale-1.

**Test.** `the_token_that_paid_is_known_whichever_token_came_first_without_the_invoice`. The second token is now refused.
