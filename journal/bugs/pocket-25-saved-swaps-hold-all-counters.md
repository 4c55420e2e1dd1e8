# pocket-25, kiosk-10, kiosk-15: swaps that the bank held used up every counter

**Found by.** Testers of the clients (models).

**How it showed.** Paused mints, or forged tokens of a frozen keyset, stopped every sale. After a leap, the words missed
nearly all of a shop's money.

**Cause.** Saved swaps could hold the whole reach, and a leap gave up all free counters, however many.

**Fix.** A swap leaves room for one more unless all others are held up, a mint always does, and a leap keeps its distant free
counters. Reserving half the reach failed the test of throughput.

**Test.** `mints_that_wait_for_a_pause_leave_counters_for_a_sale`,
`a_leap_leaves_no_gap_past_the_reach_however_many_counters_are_free`.
