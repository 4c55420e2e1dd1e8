# relic-22: A deposit number is given out twice, and after the recovery a reader still never sees the second deposit

**Found by** a tester of recovery (a model). It is part of kb-23. An archive prevents it, and a real bank now has one.

**How it showed.** Deposit A was read as number 1. Every disk was restored, an operator wrongly gave `--disks-are-current`, and deposit B got number 1. The reader's mark then stopped the bank.
After the recovery the reader resumed after 1, and never met B. It was told that numbers were missing, and to compare with its own records.

**Cause.** `unsure_deposits` renumbers only an uncommitted tail's deposits. No ledger says how many deposits there were when a term began.

**Fixes that were weighed.** None was built.

| Idea | What it lacks |
|---|---|
| Keep that count for each term, and renumber from the fork | A mark names one term. If the lost history had more elections than the restored one, it looks just like a plain restore, and shows no fork. |
| Renumber all since the last `--disks-are-current` | Every later restore would renumber all deposits since the last power cut. |
| Skip numbers at `--disks-are-current` | Readers would hear of missing numbers after each power cut. |

**With an archive.** The core system is shown no deposit or payout that the archive lacks, and an archive that is ahead of the log stops the bank. So no number that a reader has seen is given out again.

**Why nothing else can prevent it.** Take [kb-8](kb-8-a-rollback-that-nobody-remembers.md)'s two runs, a power cut and a restore that is called one. The bank gives the next deposit the same number in both, and only the second has used that number before.
The three ideas above all act in both runs, or only after the second reader has been misled. It breaks the assumption that somebody in reach remembers what a disk has lost.

**What is left of kb-23.** Each is within an accepted loss, and has the same proof: a run in which the lost entry was never written leaves the same disks and the same archive.

| Lost | The other run | So |
|---|---|---|
| A payout that the core system had not read, in the archive's lag | The melt never committed | Its coins are unspent again, and the customer's retry files it anew. |
| A cancellation, if the archive is given up too | The deposit was never cancelled | Mints are held until the core system has repeated its cancellations. |

**Test.** `a_reader_meets_a_deposit_whose_number_a_lost_history_had_used` is expected to fail. Its bank has no archive.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Renumber afterwards, when the reader's mark has stopped the bank.** The proof covers only prevention, so this needs its own two runs. In both the log has deposit B as number 1, and a reader that has read number 1 shows a mark of a later term.
  In one, that mark is of a history from before B, which had more elections, and the reader has met A. In the other it is of B's own history, which has since gone back to a backup, and the reader has met B.
  The mark's hash tells nothing without its entries. Listing B again is needed in the first, and counts it twice in the second.

**Verdict:** it stands. A fork that the terms do show could be renumbered, which would only narrow it, for banks without an archive.
