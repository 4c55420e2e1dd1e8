# clients-3: `settle` says "taken" of coins that the wallet took back

**Found by** a tester of the clients (a model).

**How it showed.** After `receive` of its own token, or after a backup from before a `settle` was put back, a payer was told that another spend had
the coins.

**Cause.** Every spent coin counted as taken.

**Fix.** Before a payment closes as taken, the wallet looks for a deal of its own that cleared those coins. For a payment that is older than the last
scan, it also looks for the spend among the outputs that scans have found, and waits for one that is open. Receiving one's own token settles its
payment. A take-back on random outputs by a lost copy is still called taken.

At first it also said "back" of a payee's locked spend at a bank with a fee, which market seed 72 showed: the search counts the invoice's signature
as the wallet's own, which holds only for a payee.

**Cost.** A token without an invoice is compared with each unsettled payment of the same amount.

**Test.** `a_payment_is_back_however_the_wallet_or_a_lost_copy_has_taken_its_token`.
