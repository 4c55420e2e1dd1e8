# fob-5: the refund of a pending order told of a restore that never happened

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** Post a token for an order, and lose the bank's replies to its swap. A `PUT` of a refund got 503, `order_lost`. If the swap itself was lost it got 409, `not_refundable`.

**Cause.** Before it refuses, the server asks the bank whether the order's name is used. Its own swap had used it.

It is **open**.
