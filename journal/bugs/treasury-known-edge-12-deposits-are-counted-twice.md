# treasury-known-edge-12: the books stay wrong after deposits are reported again

**Found by** a tester of the treasury (a model).

**How it showed.** "Deposited and not minted" was 45 to 52, where 40 was right. The audit passed.

**Cause.** A deposit of which no record is left is booked as new, though the books still count it.

**It is open.** No fix has been tried. A signer cannot do it: a report that finds nothing is the same whether the books count its deposit or never saw it.
A recovery knows only a bound on what the records lack. So the fix is a recount once the stores have refilled, as `audit` makes, and a new command in the log that
takes the difference out of the deposits' totals and keeps it as a term of the audit's balance. That is a new stored format.

**Test.** `reports_and_cancellations_that_are_sent_again_are_counted_once`, which is expected to fail.
