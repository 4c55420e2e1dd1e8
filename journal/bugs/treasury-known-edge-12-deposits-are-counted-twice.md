# treasury-known-edge-12: the books stay wrong after deposits are reported again

**Found by** a tester of the treasury (a model).

**How it showed.** "Deposited and not minted" was 45 to 52, where 40 was right. The audit passed.

**Cause.** A deposit of which no record is left is booked as new, though the books still count it.

**It is open.** Neither place that could mend it has the facts.

*Not when the report comes.* In one history deposit A lost all its records, and in another deposit B of the same amount did. Books and records are the same in both. A's report must add nothing in the first, and its amount in the second.

*Not by a recount at the recovery,* which was the first plan: write off what has no record left, and count every report that finds nothing as new. A deposit of 1 has a note, an output and a listing, and any one keeps it alive. With the listings lost, one note
and one output may be one deposit, or the halves of two. An output's record names no spend and its key is a hash, so nothing pairs them. The two cases recount alike, and need different amounts written off.

Once every report has been sent again, the feed does add up to what was deposited. But only the core system knows when that is, and cancellations are in no feed. So a fix needs a new call, in which it states its totals, and a new term in the books.
No money is made meanwhile: each deposit is still minted once.

**Test.** `reports_and_cancellations_that_are_sent_again_are_counted_once`, which is expected to fail.
