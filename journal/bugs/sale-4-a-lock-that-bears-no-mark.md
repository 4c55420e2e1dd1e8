# sale-4: a backup refused the token that paid, under two kinds of lock

**Found by** a tester of [marks](../marks.md) (a model). The fix of [wallet-known-8](wallet-known-8-a-rollback-calls-an-invoice-paid.md) made it.

**How it showed.** A token was locked to the invoice's key with no refund key, or by a hash. The shop took it, and its backup gave 3 for it, not 5.

**Cause.** Outputs no longer named an invoice, and neither swap had a signature that did. The payee and the reader of evidence each had their own idea of the invoice's lock, so the first got no mark. The second has
its preimage where a mark's digest goes.

**Fix.** Both use `Invoice::lock_of`. Where a swap can bear no mark, outputs count as they did before.

**Cost.** wallet-known-8 remains for a token all of whose coins have hash locks or full witnesses.

**Test.** `a_copy_knows_the_token_that_paid_whatever_its_lock`.
