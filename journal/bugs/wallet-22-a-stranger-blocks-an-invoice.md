# wallet-22: a stranger's token blocks an invoice after a rotation

**Found by** a tester of the wallet (a model).

**How it showed.** A coin that was locked until 2200, handed in for an invoice, made the honest token give 4 for ever.

**Cause.** One token at a time may go to other outputs than its invoice's, and that one never had a final answer.

**Fix.** The door of [wallet-9](wallet-9-a-strangers-lock-is-kept.md) refuses it, and drops a saved one. A rival of a frozen keyset still holds the
invoice until the thaw.

**Cost.** None.

**Test.** `a_token_that_is_locked_to_a_stranger_holds_up_no_invoice`.
