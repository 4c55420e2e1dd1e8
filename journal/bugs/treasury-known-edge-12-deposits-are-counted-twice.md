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

**A second reading** (by a model, against `deposit.rs`, `traces.rs` and `Ledger::check`). The first argument holds. The second rules out only a recount of whole deposits, so a fix without a new call does exist:
count records. The recovery would cut the books down to the records that are left, and a report would write and count just those of its records that are missing. Nothing need be paired.

It is no small change, and was not built. A recovery knows only a bound on what is missing, and would need an exact recount of every range. A report that finds its note and lacks its output would be a claim that creates value,
which the leader must refuse. And a deposit that is minted before its report comes again would overdraw the reduced books. So it would weaken the guards against making money in order to mend a figure.

**Since [ledger-1](ledger-1-a-cancellation-without-a-note.md)** the bank does learn when the pass is over, from `tallow resume-mints`, and no deposit is minted before that. That removes the last objection, and gives a time for a recount.
The recount itself is still missing. It would read every item of the feed and its records through a signer, and would miss the deposits of 0.1.0, which are in no feed. Its write-off would lower what the leader lets be minted, so an error would
hold up honest mints, where today a figure is too high. It was not built.

**Test.** `reports_and_cancellations_that_are_sent_again_are_counted_once`, which is expected to fail.
