# copy-1: a backup that holds an unanswered swap takes a second payment

**Found by** a tester of the wallet (a model). The fix of [sale-3](sale-3-a-scan-blames-its-own-swap.md) made it, in 1b01d714.

**How it showed.** A shop was backed up while Eve's swap had no answer. Eve took her token back, so the swap was refused and its counters were free again. Ann paid an invoice of 21 that names no outputs, on those
counters. The backup was given Bob's token for the same invoice. Its scan ended, and its one try of Eve's swap was lost. Bob's token got 0, and the shop had 42. If that request arrives, Bob's token gets 3.

**Cause.** `Scan::hear` notes no stray for a counter that a swap in doubt awaits, and leaves that to the scan which the swap's answer begins. Nothing makes a sale wait for that answer: `Receive::plan` sees no scan
and no stray. By the code, an unanswered `settle` holds counters in the same way, but nobody has shown that.

**Fix.** Part of [one rule](../paid-once.md). The scan notes such a row under its counter, and only the wallet's own cleared swap takes it back. While that swap is unanswered a sale of the row's amount waits, and once
it is refused the row counts. `keep_in_doubt`, which left the row to a later scan, is gone. Making every sale wait for every old swap was simpler, but a take-back can wait a week for its lock.

**Cost.** After a scan, a sale of the same amount as an unanswered swap gives 4 until that is answered.

**Test.** The bank now [records each sale](../recorded-sales.md). `every_copy_knows_the_token_that_paid_an_invoice_and_takes_no_other` guards that, and `no_order_of_backups_sells_an_invoice_twice_or_loses_money` adds lost swaps.
