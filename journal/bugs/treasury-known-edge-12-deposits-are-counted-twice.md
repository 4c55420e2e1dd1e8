# treasury-known-edge-12: the books stayed wrong after deposits were reported again

**Found by** a tester of the treasury (a model).

**How it showed.** "Deposited and not minted" was 45 to 52, where 40 was right. The audit passed.

**Cause.** A deposit of which no record is left is booked as new, though the books still count it.

**Fix.** Once every report has been sent again, the deposit feed lists each deposit once, and `resume-mints` is the operator's word that this is so. It now has a signer add the feed up, and the ledger keeps the difference from its totals.
An archive keeps the records from being lost at all.

**Weighed.**

- *Deciding when the report comes.* In one history deposit A lost all its records, and in another deposit B of the same amount did. Books and records are the same in both, yet A's report must add nothing in the first.
- *Writing missing records uncounted, and raising the books to a recount.* A report that finds its note and lacks its output would be a claim that creates value. Lost melts and mints are in the same totals and are never written again, so they would absorb part of the raise. And it recounts the whole bank.
- *Having the core system state its totals.* The documented command has no such arguments, so the default would stay wrong.

**Two guards,** since an operator can resume before everything is sent. The correction goes no lower than the books were at the loss. And one that lowers what is owed changes only the figure: the leader's limit on mints stays as loose as it was, so a mistake holds up no honest mint.

**Cost.** `resume-mints` reads the whole feed, 250 deposits a request, after it has ended the hold. A cancellation meanwhile makes it start again. Operators' certificates may now ask signers for those sums, and for no other operation.

**Limits.** Deposits of 0.1.0 are in no feed, so in a bank that it created the sum of deposits is never lowered. A hold that 0.4.0 made recorded no floor, and is not corrected.

**Tests.** `reports_and_cancellations_that_are_sent_again_are_counted_once` and `what_was_counted_twice_is_taken_off_once_and_never_holds_an_honest_mint`.
