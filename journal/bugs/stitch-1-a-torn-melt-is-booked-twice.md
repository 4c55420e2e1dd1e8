# stitch-1: a torn melt's retry is booked twice

**Found by** a tester of recovery (a model), on real processes. It is **open**.

**Steps.** In a bank of three ranges, copy the disks and melt 32 coins of 64. Erase the sequencers, put back the first two ranges in every zone, and run `recover --accept-loss 4096 --last-payout 0`.
Repeat the melts, and acknowledge the feed.

**How it showed.** `paid_out` was 2,944 for 2,048, and 896 of the accepted loss was used up.

**Cause, by reading.** If only its [tabs](../tabs.md) are left, a melt clears again and is counted. But the books came from the store that kept the tabs, and count it already. It showed before tabs too.

**Not tried.** The claim would have to write records without booking them, and only where the books have the melt.

**Test.** `a_torn_melt_that_clears_again_is_paid_out_once_in_the_books`, which is expected to fail.
