# expiry-2: an order was paid again after wrong clocks had deleted its name

- **Found by** a model, [by reading](../changed-tests-for-0.5.md#a-third-reading). No release has it.
- **How it showed.** Log time leapt ahead by over a year, as when an operator confirms wrong clocks, and was then put back. A used name now cleared again with no expiry, or with another.
- **Cause.** The leap deleted the name's period, and a signer took a deleted period for an empty one unless the swap would be filed there.
- **Fix.** No name counts as unused, or as too old, while any period that it is looked up in is deleted: the answer is a 503. That alone would stop every named swap for
  years after a leap. So a period is now deleted only once a period's worth of later keysets, and two more, have issued coins and retired. A keyset that was leapt over has issued none.
  Counting uptime would have needed a new field in the ledger.
- **Cost.** With the default keysets names are kept for 550 to 1,030 days past their expiry, by calculation, which is about 140 days longer. An idle bank keeps them longer still.
  If log time goes back into a deleted period, as after trading for over a year on wrong clocks, new named swaps get a 503 until it has passed the next period. Retries and other swaps are served.
  A keyset that a new seed cut short counts in full.
- **Tests.** `a_leap_of_log_time_deletes_no_name` and `a_name_that_was_deleted_under_wrong_clocks_is_not_used_again`. The second used to demand that names without an expiry were served, which was the bug.
