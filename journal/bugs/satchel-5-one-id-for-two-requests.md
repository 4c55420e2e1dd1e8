# satchel-5: a payment of 0.5.0 was refused for its id

**Found by.** A tester of the wallet (a model).

**How it showed.** One `--order` had paid two reusable requests, as 0.5.0 allowed. After the upgrade, the repeat of the
second was "refused for good", though its payee had the coins.

**Cause.** The fix of pocket-4 checks the id before it looks whether this very payment is made.

**Fix.** If the wallet has the token that this request and this id derive, the repeat gives it. No new token is made under a
used id. The id stays recorded for the first payment alone.

**Test.** `a_payment_made_for_an_id_is_repeated_although_the_id_has_paid_another_request`.
