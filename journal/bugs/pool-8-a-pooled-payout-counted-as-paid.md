# pool-8: a payout that only a pooled history owed counted as paid out

No release had it.

- **Found by** the [third outside test](../third-test-of-0.5.md), which pooled a fork by `--store-backup`.
- **How it showed.** The folder's books went on, and an unread payout of the running history was in `paid_out` and not in `payouts_owed`. It was on the doubtful list, so no money was lost.
- **Cause.** The recount raised the total of all payouts, and `paid_out` is that total less what is owed. It happened to the other history's payouts, whichever led.
- **Fix.** The recovery notes what the other books owed. That much of the raise is owed, until an acknowledgement passes those numbers, as for the bank's own doubtful payouts.
- **Not changed.** Of two forks, the one with more spent leads. Restored disks that have cleared a few payments should not displace a week of the true history. The manual said otherwise, and was corrected.
- **Limit.** The figure is exact for one other history. For several in one recovery it is the most that any one owed, since copies of one history cannot be told from two by their books.
- **Test.** `a_payout_that_only_a_pooled_history_owed_is_not_counted_as_paid_out`. Without the fix it finds 0 owed and 18 paid, for 16 and 2.

A tester of recovery (a model) found the same in 0.5.0 as relic-2, whose script is now clean.
