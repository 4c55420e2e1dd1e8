# change-2: a melt's retry in another order signed a spare blank in place of the paid one

- **Found by** a tester on real processes (a model), before any release had change.
- **How it showed.** A melt of 16 for 12 had the blanks A and B, and A got 4. The wallet then used B in a swap for 4. A retry with B first gave B's signature, and not A's.
- **Cause.** A retry took the first blanks that had records of the right amounts, and an output's record does not say which spend paid for it.
- **Fix and cost** are those of [change-1](change-1-a-retry-outlived-its-blanks.md).
- **Test.** `a_spare_blank_can_be_used_again_and_changes_no_retry`.
