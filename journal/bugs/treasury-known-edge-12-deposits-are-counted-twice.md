# treasury-known-edge-12: the books stay wrong after deposits are reported again

**Found by** a tester of the treasury (a model).

**How it showed.** "Deposited and not minted" was 45 to 52, where 40 was right. The audit passed.

**Cause.** A deposit of which no record is left is booked as new, though the books still count it.

**It is open.** No fix has been tried. A recovery could recount the deposits' totals from the records that it keeps.

**Test.** `reports_and_cancellations_that_are_sent_again_are_counted_once`, which is expected to fail.
