# wallet-19: one payment verifies for two invoices

**Found by** a tester of the wallet (a model).

**How it showed.** A restored shop received a token on the very outputs of a lost, unpaid invoice of the same amount. `verify` called that invoice
paid by its own spend.

**Cause.** Only new invoices kept off the counters of lost ones.

**Fix.** So does every swap of coins that somebody else knows. Giving such swaps their amounts in another order would need no gap, but does nothing
for a single output.

**Cost.** The first token after a restore, a copy or a `rescan` leaves a gap of 200 counters, which NUT-13 crosses. Nutshell needs its `--to`.

**It came back** for invoices of 0.3.0 and earlier. Later invoices name no outputs, so the rewritten wallet dropped the gap, and the
test went with it. The old fix would leave every restored wallet a gap at which [Nutshell's restore stops](wallet-21-nutshell-restores-a-part.md).

**The second fix is in `verify`.** The wallet marks the swap of every token but one that it takes for such an invoice, on that invoice's outputs. So those outputs prove the invoice only if
the swap has no mark, or the coins are locked to the invoice's key. Otherwise the coins "went to the payee", which is true, and not "by the invoice's own spend".

**Cost.** Releases 0.4.0 to 0.6.0 marked their swaps for old invoices too. Evidence of those now says only that the payee got the coins.
Crediting no invoice by its outputs would have been simpler, and would have said that of every sale of 0.3.0.

**Tests.** `a_token_that_a_restored_shop_takes_on_the_outputs_of_a_lost_old_invoice_does_not_verify_for_it`, and
`an_old_invoice_is_collected_on_its_own_outputs_so_that_its_payer_knows_the_spend`.
