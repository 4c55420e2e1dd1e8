# pocket-11, trail-12, trail-18, trail-31, basket-4, basket-7, basket-8, kiosk-16: the wallet misreported who had coins that it knew

**Found by.** Testers of the clients (models).

**How it showed.** A repeated token, or a part of one, was income again. Coins that the wallet or its payee had were reported
like a theft. A token was both a sale and `back`. A refund that had mostly come back counted in full.

**Cause.** Each path went by the bank's receipts alone, and ignored the wallet's own records.

**Fix.** `orders/tracing.rs` looks at those too: the order that took the coins, a payment that came back, and the token of
each coin that the lasting key opened. `settle` gives a rebuilt payment its request, and a payment that is back is never
reopened. A refund's tally leaves out what came back.

A token that was taken without an order still gives 3 with one, and now says why. Its swap has no name of that order, so the
bank could not stop a copy from crediting it to another.

**Test.** `repeats.rs` in the wallet's tests, and `a_wallet_pays_a_request_once_and_takes_back_a_token_that_is_refused`.
