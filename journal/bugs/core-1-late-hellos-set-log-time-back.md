# core-1: after a partition heals, late hellos set log time back

**Found by** a tester of the core (a model).

**How it showed.** Log time went back 12 s for a quarter of a second, and a cancellation that had expired, and had got 403 524 times, cancelled a deposit.

**Cause.** Old hellos from both followers landed together, and looked like a quorum of clocks that are behind log time.

**Fix.** That of [log-8](log-8-late-hellos-move-the-time.md), which was made before this was reported. Old clocks no longer count.

**Cost.** That of log-8.

**Test.** `old_hellos_of_both_followers_do_not_set_log_time_back`, which fails without the fix.
