# halves-1: Interrupted pooling loses a melt's payout and change

**Found by** a tester of the fixes to recovery (a model), by reading. The fix of spool-2 caused it.

**How it shows.** A recovery pools a melt from a log's tail, and is interrupted once a middle range has its coin and its allotment. The next run keeps the coin spent, and neither files the payout nor records the change.

**Cause.** An allotment without the claim's own filing was taken for a retry's. But the two lie in different ranges, which take their lots at different times.

**Fix.** The melt's [tabs](../tabs.md) decide, since one lot brings them together with the filing. A tail that 0.5.0 wrote has none, and is judged as before.

**Test.** `a_second_run_files_a_melt_of_which_the_first_had_pooled_only_a_middle_range`. It was not shown on real processes.
