# stitch-3: the books lack a refiled payout

**Found by** a tester of recovery (a model), on real processes. It is fixed.

**Steps.** In a bank of three ranges, copy the disks and melt 32 coins of 64. Stop one store of the middle range, put back all else, and recover.
Start that store, recover again, and repeat the melts.

**How it showed.** The lists had payouts of 2,048. The books owed 1,280, and had fees of 640.

**Cause, by reading.** The recount books an input that is pooled alone as a fee, and [refiling](../tabs.md) adds nothing. The books and lists disagreed before tabs too.

The same holds if a pooled tab is all that is left: its retry [moves no balance](../torn-spends.md), so the books overstate the coins and lack the payout.

**Fix.** A retry need not know whether the books count the melt. It writes the payout's value in a repair claim, and the books' [drift](../drift.md) either fills a gap or raises the payouts.
What it raises them by is owed, up to what the pooled history owed.

**Tests.** `a_payout_that_is_filed_for_a_pooled_input_is_in_the_books` and `the_books_depend_on_which_records_there_are_and_not_on_how_they_came`.
