# desk-4: after a recovery, coins of a lost epoch get a final 12001

A tester of the operator's tools (a model) found this on real processes. It is the same bug as [tally-2](tally-2-keysets-wait-for-log-time-after-a-restore.md), which has its cause, fix, cost and tests.
