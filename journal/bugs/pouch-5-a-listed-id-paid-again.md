# pouch-5: after a restore, the id that `balance` listed for a payment paid it again

**Fixed.** Found by a tester (a model), in Node and in Python.

**How it showed.** A restored wallet listed an uncollected token under 24 hex digits. `send` with that id and amount made a second token.

**Cause.** A restore finds a payment's own id, which is a hash of the caller's. `settle` took that id for the payment. `send`, `withdraw` and `pay` hashed it again, as a new name.

**Fix.** One function in the core, `payment_listed_as`, knows such an id. `send` and `withdraw` repeat that payment, and `pay` gives a conflict unless the invoice is that payment's.
During a scan the wallet first asks the bank whether there is such a payment to find. An id that has already made a second payment keeps that one.

**Test.** `the_id_that_a_restored_wallet_lists_repeats_that_payment_and_makes_no_other`.
