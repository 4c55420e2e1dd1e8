# booth-5: a wrong price still refuses the token that paid, until the bank has answered

**Found by** a tester of the merchant server and its pages (a model), at 21dd0323.

**How it showed.** Take a backup, and sell order 1 for 21. Serve the backup, let it find its coins, and cut it off from the bank. `PUT` order 1 for 22, which is `open` and `pending`.
Post the token that paid to `orders/1/token`. It gets 400, `wrong_amount`. With the bank in reach it gets 503, `order_lost`.

**How bad.** A final refusal for a token whose money the shop has. It takes a shop that puts a lost order on other terms. The fix of awning-14 misses this, and did not cause it.

**Cause.** `sales.rs` gives `order_lost` only once the order has ended as `OtherTerms`. Before that, the token is compared with a price that the bank has not confirmed.

**Fix.** While the bank has yet to confirm that an order is open, a token of another amount gets 503 in place of `wrong_amount`.

**Cost.** A token that really is too small is refused only after that answer.

**Test.** `a_price_that_the_bank_has_not_confirmed_refuses_no_token`.
