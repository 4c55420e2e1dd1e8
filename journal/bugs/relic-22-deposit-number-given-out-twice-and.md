# relic-22: A deposit number is given out twice, and after the recovery a reader still never sees the second deposit

**Found by** a tester of recovery (a model). It is **open**, and is part of kb-23.

**How it showed.** Deposit A was read as number 1. Every disk was restored, an operator wrongly gave `--disks-are-current`, and deposit B got number 1. The reader's mark then stopped the bank.
After the recovery the reader resumed after 1, and never met B. It was told that numbers were missing, and to compare with its own records.

**Cause.** `unsure_deposits` renumbers only an uncommitted tail's deposits. No ledger says how many deposits there were when a term began.

**Fixes that were weighed.** None was built.

| Idea | What it lacks |
|---|---|
| Keep that count for each term, and renumber from the fork | A mark names one term. If the lost history had more elections than the restored one, it looks just like a plain restore, and shows no fork. |
| Renumber all since the last `--disks-are-current` | Every later restore would renumber all deposits since the last power cut. |
| Skip numbers at `--disks-are-current` | Readers would hear of missing numbers after each power cut. |

The first would be complete if that flag also raised the term's number past any that a lost history could have reached. That is the fix to try.

**Test.** `a_reader_meets_a_deposit_whose_number_a_lost_history_had_used` is expected to fail.
