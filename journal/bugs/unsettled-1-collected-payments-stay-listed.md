# unsettled-1: payments that were collected stay listed as unsettled

**Found by** a trial of the product as a new user (a model).

**How it showed.** After `pay` and the shop's `receive`, `balance` still listed the payment. One payer had 1,188, and `settle` took one at a time.

**Cause.** Only `settle`, or the token's deadline, made the wallet ask about a token.

**Fix.** `balance` asks about the tokens of 200 payments in one query for each keyset, and closes those that are spent, with their receipts. It takes nothing back.

**Cost.** The query shows the bank that those tokens have one payer. No other command makes it.

**Test.** `collected_payments_leave_the_list_after_one_query_for_many`, `a_payment_that_was_collected_is_not_listed_as_unsettled`.
