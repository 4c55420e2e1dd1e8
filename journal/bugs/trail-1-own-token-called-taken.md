# trail-1, pocket-21: a wallet did not know its own spend once the keyset was archived

**Found by.** Testers of the clients (models).

**How it showed.** `settle` called a token taken that its payer had received back. A backup called the token that had paid an
order expired.

**Cause.** Archived coins have no receipts. `settle` went by receipts alone, and `receive` did not ask at all.

**Fix.** `settle` lets the wallet's record of receiving the token decide, and waits for one that is open. `receive` looks at
the coins and the sale's names before it says "expired", for one more request.

**Test.** `a_token_that_its_payer_received_is_back_even_once_it_has_no_receipts`,
`a_backup_knows_the_archived_token_that_paid_an_order`.
