# note-2: an "untraced" sale that 0.3.0 began left its invoice open

**Found by** a tester of the wallet's fixes (a model), on real processes. No release had it.

**How it showed.** 0.3.0 lost the reply to a sale's swap. The shop was upgraded, and next ran after the token was archived. It kept the money, and gave 0 for a second token.

**Cause.** The fix of [stub-1](stub-1-a-snapshot-calls-an-unpaid-invoice-paid.md) left a second token to the bank's record of the sale, and that swap named none.

**Fix.** If an unproven swap names no sale, its invoice counts as paid for any other token.

**Cost.** If it was not paid after all, its payer is refused, keeps the money, and needs a new invoice.

**Test.** `an_untraced_sale_whose_swap_had_no_name_is_made_once`.
