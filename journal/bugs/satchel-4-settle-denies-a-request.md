# satchel-4: `settle REQUEST` denied a payment made with `--order`

**Found by.** A tester of the wallet (a model).

**How it showed.** After an upgrade or a restore, it said that the wallet had made no payment.

**Cause.** The fix of pocket-20 went by a row that 0.5.0 never wrote, and that a restore loses.

**Fix.** For any reusable request with no payment that lacks an id, `settle` says just that, and asks for the id. It costs
nothing.

**Test.** `a_restored_wallet_asks_for_the_id_that_paid_a_reusable_request`.
