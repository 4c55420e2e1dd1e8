# sale-1: a snapshot takes a second payment on other outputs

**Found by** a tester of [marks](../marks.md) (a model). For an invoice that names no outputs, marks made it. After a rotation it is what is left of [clients-4](clients-4-a-restored-shop-and-its-invoices.md).

**How it shows.** A disk is snapshotted. The shop writes an invoice that nobody pays, and is then paid for an older one on other outputs. The disk goes back, and a second payer of that invoice gets 0. The first
payer's token then got 3. Both payments are really received.

**Cause.** We had counted on the snapshot's swap to collide with the lost sale, and start a scan. But the unpaid invoice had taken those counters. And a token for a paid invoice was refused before anybody asked who had it.

**Fix of the second half.** Such a token is asked about first, so the one that paid gets 5.

**The first half stayed open for a while.** The snapshot's files are those of a shop that was never rolled back, and its swap shares nothing with the lost one. It can learn of that only by asking the bank about the outputs that a
copy may have used, which are its own next 300. Every shop would have to do so before every such sale, and the bank could then link its coming swaps. That is why probes wait for a rotation, and we have not built it.
The other way is to undo marks, and lost money is worse. `rescan` after a rollback closes it, as does a record of shipped invoices.

**The [one rule](../paid-once.md) for copies does not reach it,** since that needs a scan. The bank can answer a snapshot differently only about something that the lost sale touched, and its inputs are unknown. That leaves three fixes, of which we built the second:

| Fix | Against it |
|---|---|
| Ask about the next 300 outputs | The bank links the coming swaps of shops that were never copied. |
| Keep one counter for the next such sale, so that two copies collide on it | Those sales go one at a time, and their coins are no longer in a row. A copy finds a sale by its row, both to refuse a second token and to give 5 for the first. |
| Have the bank record each mark's key once | It is exact, and a new kind of record in every role. |

**The attempt.** The [random histories](../paid-once.md) were first given snapshots without `rescan`, and 15 of 600 sold an invoice twice. Then two versions were built. In both, a sale on other outputs puts its smallest coin on a counter
that nothing else may take, and its other coins in a row. A copy's scan counts the two parts as a sale if it finds both. Such sales go one at a time, and wait for the probes that follow a rotation.

That alone left 3 of the first 200, against 5. One more rule was needed: a wallet that is shown a locked invoice of its own that it has no record of scans first.

| The kept counter is | Histories with snapshots that sold twice | Mixed with backups and words |
|---|--:|--:|
| The next free one, chosen when the last was signed | 1 of 1,800 | 1 of 600 |
| The lowest unsigned one among every 16th, which all other swaps skip | 0 of 1,800 | 0 of 1,200 |

The first cannot be exact. A backup that finds its kept counter signed chooses another than its lost self did, so a later snapshot of that collides with nothing: `a_snapshot_takes_no_second_payment_after_an_older_backup_took_the_first`.
The second is the same in every copy, and passes that. Neither was landed, since each breaks what works today:

| Test that both fail | Why |
|---|---|
| `the_words_know_a_token_that_paid_on_other_outputs_without_its_invoice` | A restored wallet gives 3 in place of 5. It knows its own spend by trying each row of counters, and would have to try each with each kept counter. |
| `a_backup_takes_a_payment_though_two_other_tokens_added_up_to_it` | An honest payer of 20 is refused after tokens of 16 and 4. The second version could mend that, by noting which coins were on kept counters. |
| `an_unanswered_sale_on_other_outputs_holds_up_no_other` | One lost swap holds up all such sales, however stale their tokens. |
| `an_invoice_without_outputs_is_paid_once` | Only its set-up: kept counters change how many invoices are within reach. |

By reading, the second also misreads all that earlier releases wrote, whose rows and invoices lie across the kept counters. Every search would need both layouts, and restored words cannot tell which kept counters a lost invoice has.
The market and stock wallets were not run on either.

**Cost of the second half.** One status request for a token that comes after its invoice is paid.

**Fix.** The third way: the bank now [records each sale](../recorded-sales.md). What earlier releases sold is [sale-6](sale-6-a-sale-from-before-the-upgrade.md).

**Test.** `a_token_that_paid_an_invoice_is_a_repeat_though_a_snapshot_has_taken_another`, `a_snapshot_takes_no_second_payment_on_other_outputs`, `no_order_of_snapshots_sells_an_invoice_twice`, and the one with an older backup above.
