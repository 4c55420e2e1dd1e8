# booth-5: a wrong price still refuses the token that paid, until the bank has answered

**Found by** a tester of the merchant server and its pages (a model), at 21dd0323.

**How it showed.** Take a backup, and sell order 1 for 21. Serve the backup, let it find its coins, and cut it off from the bank. `PUT` order 1 for 22, which is `open` and `pending`.
Post the token that paid to `orders/1/token`. It gets 400, `wrong_amount`. With the bank in reach it gets 503, `order_lost`.

**How bad.** A final refusal for a token whose money the shop has. It takes a shop that puts a lost order on other terms. The fix of awning-14 misses this, and did not cause it.

**Cause.** `sales.rs` gives `order_lost` only once the order has ended as `OtherTerms`. Before that, the token is compared with a price that the bank has not confirmed.

**A fix to try.** While the order `is_unconfirmed`, turn `WrongAmount` into `not_known_yet()`, as `refuse_excess` does for `overpaid`.

It is **open**. No fix was tried, and it has no test yet.

[A patch](booth-2-5-6.patch) has a test that was seen to fail, and for booth-2 and booth-5 a fix that was never run. It is not merged.
