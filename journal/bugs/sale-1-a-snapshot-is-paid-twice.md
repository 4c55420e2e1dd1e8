# sale-1: a snapshot takes a second payment on other outputs (partly open)

**Found by** a tester of [marks](../marks.md) (a model). For an invoice that names no outputs, marks made it. After a rotation it is what is left of [clients-4](clients-4-a-restored-shop-and-its-invoices.md).

**How it shows.** A disk is snapshotted. The shop writes an invoice that nobody pays, and is then paid for an older one on other outputs. The disk goes back, and a second payer of that invoice gets 0. The first
payer's token then got 3. Both payments are really received.

**Cause.** We had counted on the snapshot's swap to collide with the lost sale, and start a scan. But the unpaid invoice had taken those counters. And a token for a paid invoice was refused before anybody asked who had it.

**Fix of the second half.** Such a token is asked about first, so the one that paid gets 5.

**The first half is open.** The snapshot's files are those of a shop that was never rolled back, and its swap shares nothing with the lost one. It can learn of that only by asking the bank about the outputs that a
copy may have used, which are its own next 300. Every shop would have to do so before every such sale, and the bank could then link its coming swaps. That is why probes wait for a rotation, and we have not built it.
The other way is to undo marks, and lost money is worse. `rescan` after a rollback closes it, as does a record of shipped invoices.

**The [one rule](../paid-once.md) for copies does not reach it,** since that needs a scan. The bank can answer a snapshot differently only about something that the lost sale touched, and its inputs are unknown. That leaves three fixes, none built:

| Fix | Against it |
|---|---|
| Ask about the next 300 outputs | The bank links the coming swaps of shops that were never copied. |
| Keep one counter for the next such sale, so that two copies collide on it | Those sales go one at a time, and their coins are no longer in a row. A copy finds a sale by its row, both to refuse a second token and to give 5 for the first. |
| Have the bank record each mark's key once | It is exact, and a new kind of record in every role. |

**Cost.** One status request for a token that comes after its invoice is paid.

**Test.** `a_token_that_paid_an_invoice_is_a_repeat_though_a_snapshot_has_taken_another`. Expected to fail: `a_snapshot_takes_no_second_payment_on_other_outputs`.
