# stitch-2: pooling invents fees and a deficit

**Found by** a tester of recovery (a model), on real processes. It is fixed.

**Steps.** Copy the disks, and melt a coin of 64 for 32 with change. Stop zone c, put back the others, and recover. Repeat the melt with a blank of the new keyset.
Start zone c, and recover again.

**How it showed.** A bank without fees had 32 of them, and a deficit of 64 for a loss of 32. Its liabilities were right.

**Cause, by reading.** The fix of trail-9 caused it. A [stand-in](../displaced-records.md) counts the whole coin as honoured twice, though the two spends share the payout.

**Fix.** Only ordinary claims book fees, and the deficit is [what the books are out of balance](../drift.md). Stand-ins are shown apart, as `honoured_twice`, so fees still hide none of them.

**Tests.** `a_coin_that_paid_one_quote_in_two_histories_is_no_deficit` and `fees_hide_no_coin_that_was_honoured_twice`.
