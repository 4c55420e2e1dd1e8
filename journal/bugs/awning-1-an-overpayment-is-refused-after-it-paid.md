# awning-1: the checkout refuses as overpaid a token that has paid the order, or is with the bank

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Post a token of 500 to the link of an order of 5 while swaps' replies are lost: 503. Post it again with `exact`, as a second tab does: 400, `overpaid`. The shop then has the 500. A backup that shows the order as open does the same while the bank is away.

**How bad.** One lost reply and a second tab. The payer believes that it kept 500.

**Cause.** refuse_excess judges by an open row, also when that is pending or unconfirmed. Caused by the fix of screen-2.

**Fix.** While the bank has yet to answer about the order, too large a token gets 503.

**Cost.** The question about an overpayment waits for that answer.

**Test.** `an_old_row_is_pending_until_the_bank_has_answered`.
