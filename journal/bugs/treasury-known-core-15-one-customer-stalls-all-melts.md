# treasury-known-core-15: one customer stalls every other customer's melts

**Found by** a tester of the treasury (a model).

**How it showed.** After 10,000 melts of 1, a melt of 1,024 got a 503 until the core system acknowledged.

**Cause.** There was one limit for all customers, by count.

**Fix.** Customers are anonymous, so room is kept by amount. Beyond the 10,000, a melt clears unless 100 that are owed have its highest power of two or a higher one. To hold up a melt, a customer
must now leave over 50 times its amount waiting.

**Cost.** Up to 6,400 more payouts in the ledger. While the queue is full, the leader goes through it for each melt, until it has found 100.

**What remains.** Melts no larger than those that fill the queue still wait. No bank can do better: 10,000 melts by one customer are the same requests as those of 10,000 customers, and its memory is bounded.

**Tests.** `ten_thousand_melts_of_one_do_not_stall_a_large_one`, which failed before, `a_backlog_of_payouts_has_an_alarm_of_its_own_which_clears`, on real sequencers, and `small_payouts_leave_room_for_larger_ones_and_the_whole_stays_bounded`.
