# token-3: a copy of a wallet credits one token to two orders

**Found by** writing tests for what [token-2](token-2-one-token-for-two-invoices.md) had left, and reading the code around it.

**How it shows.** In each case order B really is paid, but by another token, which may be worth less. The bank honours no coin twice.

- Two running copies take one token for orders A and B with the same swap. The second gets a retry's answer, and says that this token paid B.
- No race is needed if the token has a memo. One of 21 pays A, and one of 1 pays B. After a restore, the first is handed in for B, and the wallet says that it cleared 21 for B.
- A payer's copy sleeps until its inputs are archived, and then hands out A's token for B.

**Cause.** The wallet joined two facts: that it had taken the token, and that the order was paid. Nothing said that one swap did both. A mark tells only the memo, which the payer chooses.

**Weighed.** Reading the mark back, as token-2's fix did its witness, mends only the first case. Deriving the mark's nonce from the order mends the second, but not for a hash lock, which has no room for a mark.
Neither outlasts the inputs' records.

**Fix.** Every swap of a sale, and of a payment on counters, has one more name: a keyed hash of the order and the inputs. The wallet asks about that name alone. token-2's witness is gone, and a swap may have six names.

**Cost.** One more record for each such swap, which lasts as long as its other names. The query after a sale has one name where it had two or three. It was not timed.

**Tests.** Each fails without the fix: `a_copy_does_not_credit_another_orders_token_to_one_that_is_also_paid`, `a_successor_does_not_credit_a_dear_token_to_an_order_that_a_cheap_one_paid` and
`a_copy_that_sleeps_until_its_inputs_are_archived_does_not_hand_out_another_invoices_token`. `signed_outputs_prove_nothing_of_a_token_whose_keyset_is_archived` now expects "expired" for the sale, where the wallet could not tell before.
