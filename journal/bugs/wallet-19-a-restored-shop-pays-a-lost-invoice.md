# wallet-19: one payment verifies for two invoices

**Found by** a tester of the wallet (a model).

**How it showed.** A restored shop received a token on the very outputs of a lost, unpaid invoice of the same amount. `verify` called that invoice
paid by its own spend.

**Cause.** Only new invoices kept off the counters of lost ones.

**Fix.** So does every swap of coins that somebody else knows. Giving such swaps their amounts in another order would need no gap, but does nothing
for a single output.

**Cost.** The first token after a restore, a copy or a `rescan` leaves a gap of 200 counters, which NUT-13 crosses. Nutshell needs its `--to`.

**Test.** `a_restored_shop_does_not_collect_on_the_outputs_of_a_lost_invoice`.
