# fob-5: the refund of a pending order told of a restore that never happened

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** Post a token for an order, and lose the bank's replies to its swap. A `PUT` of a refund got 503, `order_lost`. If the swap itself was lost it got 409, `not_refundable`.

**Cause.** Before it refuses, the server asks the bank whether the order's name is used. Its own swap had used it.

**Fix.** While a token for the order is with the bank, the answer is 503, `bank_unavailable`. It costs nothing.

**Test.** `the_refund_of_an_order_whose_token_is_with_the_bank_is_not_known_yet`, which loses the swap and not its reply.
