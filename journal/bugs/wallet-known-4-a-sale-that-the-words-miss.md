# wallet-known-4: a sale that the words cannot restore (partly open)

**Found by** the project's own journal, and shown on real processes by a tester of the wallet (a model).

**How it showed.** After 20 unpaid invoices a sale of 500 went to random outputs, and its second swap was lost. `receive` gave 0, the folder was lost,
and the words found nothing.

**Cause.** An invoice names its outputs, so each unpaid one uses up counters. Past 200 they are random, and the status did not depend on the second
swap.

**Fix.** `receive` gives 4 while that swap can be made and has not been, and then 0 once. Dust and frozen coins do not hold it up. `settle` does the
same. What remains is a folder that is lost between the two swaps: the payer has paid, the shop has not shipped, and nobody has the coins.

That cannot be closed while invoices name their outputs. If nothing of a seed is signed, a restore asks about some finite set of outputs and stops.
Any invoice may be the first to be paid, so each needs an output in that set. Two that may both be paid cannot share one. So no more invoices can be
open than the set has members. These ways round were worked through, and none was built:

*A second chain of counters for such invoices* moves the bound from about 40 unpaid invoices in a row to about 500, and doubles every scan. After a
restore all of it may belong to lost invoices, so it is useless for the rest of that epoch.

*Sharing counters among open invoices* makes one payment evidence for both (wallet-19), and refuses the second honest payer.

*A swap of the shop's own coin, to mark how far its invoices reach,* costs a fee for every 40 invoices that any stranger asks for, and a new shop has
no coin.

*Always asking for a lock, and choosing outputs on receipt,* closes it for the payee. But the words cannot restore a locked token, so the payer would
bear the same risk, from paying until collection.

**Cost.** A sale can give 4 though its coins are in the folder. While a scan has no answer, so does every token that pays no invoice.

**Test.** `a_sale_gives_0_once_and_only_when_the_words_restore_it`, `a_sale_waits_for_its_second_swap_only_while_that_can_be_made`. Expected to fail:
`the_words_restore_a_sale_from_its_first_swap`.
