# stitch-3: the books lack a refiled payout

**Found by** a tester of recovery (a model), on real processes. It is **open**.

**Steps.** In a bank of three ranges, copy the disks and melt 32 coins of 64. Stop one store of the middle range, put back all else, and recover.
Start that store, recover again, and repeat the melts.

**How it showed.** The lists had payouts of 2,048. The books owed 1,280, and had fees of 640.

**Cause, by reading.** The recount books an input that is pooled alone as a fee, and [refiling](../tabs.md) adds nothing. The books and lists disagreed before tabs too.

The same holds if a pooled tab is all that is left: its retry [moves no balance](../torn-spends.md), so the books overstate the coins and lack the payout.

**Not built.** A retry would have to know whether the books count the melt. [torn-spends.md](../torn-spends.md) has the design that was weighed.

**Test.** `a_payout_that_is_filed_for_a_pooled_input_is_in_the_books`, which is expected to fail.
