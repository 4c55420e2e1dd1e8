# wallet-19: one payment verifies for two invoices

**Found by** a tester of the wallet (a model).

**How it showed.** A restored shop received a token on the very outputs of a lost, unpaid invoice of the same amount. `verify` called that invoice
paid by its own spend.

**Cause.** Only new invoices kept off the counters of lost ones.

**Fix.** So does every swap of coins that somebody else knows. Giving such swaps their amounts in another order would need no gap, but does nothing
for a single output.

**Cost.** The first token after a restore, a copy or a `rescan` leaves a gap of 200 counters, which NUT-13 crosses. Nutshell needs its `--to`.

**It is open again,** for invoices of 0.3.0 and earlier, for as long as their keyset issues. Later invoices name no outputs, so the rewritten wallet dropped the gap, and the
test went with it. A reader (a model) found that by writing the test again. The old fix would leave every restored wallet a gap at which
[Nutshell's restore stops](wallet-21-nutshell-restores-a-part.md), and so hide coins to mend evidence. It was not put back.

**Test.** `a_restored_shop_does_not_collect_on_the_outputs_of_a_lost_old_invoice`, which is expected to fail.
