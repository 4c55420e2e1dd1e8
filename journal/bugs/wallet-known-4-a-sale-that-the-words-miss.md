# wallet-known-4: a sale that the words cannot restore

**Found by** the project's own journal, and shown on real processes by a tester of the wallet (a model).

**How it showed.** After 20 unpaid invoices a sale of 500 went to random outputs, and its second swap was lost. `receive` gave 0, the folder was lost,
and the words found nothing.

**Cause.** An invoice names its outputs, so each unpaid one uses up counters. Past 200 they are random, and the status did not depend on the second
swap.

**First fix.** `receive` gives 4 while that swap can be made and has not been, and then 0 once. Dust and frozen coins do not hold it up. `settle` does the
same. What remained was a folder that is lost between the two swaps: the payer has paid, the shop has not shipped, and nobody has the coins.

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

**Fix.** An invoice that is out of reach names no outputs. Its token takes the next counters when it comes, and a [mark](../marks.md) tells the payer whose swap that was.

Two other ways led a token to random outputs. Many in flight together passed the reach of 264: a token may now go to 299, and beyond that waits for the others. And any token that came
during a slow scan was taken beside it. That won nothing, since it gave 4 until the scan ended all the same, so a token now waits unless its coins are stale.

Random outputs, and the first fix, remain for a stale token that pays no invoice beside a scan, when frozen or locked swaps hold all 299 counters, for invoices that 0.3.0 wrote with them, and at a bank of 0.3.0.

**Cost.** That of marks. A payer of 0.3.0 is told that such a sale "went to a spend that no invoice names". A fresh token is not secured against its payer until a scan ends; the shop has not shipped by then.
The bank no longer refuses a second token for such an invoice, so the wallet does: see [clients-4](clients-4-a-restored-shop-and-its-invoices.md).

**Test.** `the_words_restore_a_sale_from_its_first_swap`, `the_words_restore_the_last_of_many_sales_that_are_in_flight_together` and others in `crates/clients/wallet/tests/wallet/marks.rs`;
`a_sale_after_many_unpaid_invoices_needs_no_second_swap`; `a_sale_waits_for_its_second_swap_only_while_that_can_be_made`.
