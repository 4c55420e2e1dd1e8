# pouch-12: an id whose payment had no token yet could be used again

Found by a tester (a model), in the library.

**Fixed.** While `pay` was `unknown`, `send` with the same id gave `untraced` and a false `restored` entry, in place of `id_conflict`. The payment of an invoice is filed under the invoice, and its id led there only once it had a token.
The core now also looks at the saved payments that have none, and at those that were called off, so the command has the fix too.

**Tests.** `the_id_of_a_payment_without_a_token_is_taken`, and `the_id_of_a_payment_that_was_called_off_is_taken`.

**A token that its own wallet has received.** A repeated `send` gave `done` with that void token. We first tried to call it `back`, and `a_token_that_has_paid_its_own_payers_order_is_not_back` failed, rightly.
A customer may pay its next order with a refund's token, and the wallet cannot tell that from its owner taking the token back. So neither verdict is known, and the library's `send` now gives `untraced`, and no token.
A token that has paid one of the wallet's invoices was a sale, and stays `sent`. Test: `a_token_that_its_own_wallet_has_received_is_not_handed_out_again`.
