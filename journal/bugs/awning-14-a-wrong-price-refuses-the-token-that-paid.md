# awning-14: after a restore and one PUT at a wrong price, the token that paid the order is refused as wrong_amount

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Take a backup, sell for 21, and serve the backup. `PUT` the order at 22: 409. Post the token that paid: 400, `wrong_amount`.

**How bad.** A restore and a shop's slip.

**Cause.** The refused PUT leaves its invoice in the row, and the token is measured against that.

**Fix.** A token for such a row gets `order_lost`, until the order is put at its true price.

**Cost.** None. Until the bank has answered the wrong `PUT`, the row is pending, and the token is still measured against it.

**Test.** `a_wrong_price_does_not_refuse_the_token_that_paid`.
