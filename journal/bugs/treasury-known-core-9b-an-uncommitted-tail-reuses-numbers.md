# treasury-known-core-9b: the deposit numbers of an uncommitted tail are used twice

**Found by** a tester of the treasury (a model).

**How it showed.** After a restore and a recovery, a number that the reader had meant another deposit.

**Cause.** The recovery kept the log's uncommitted tail with its numbers, and jumped only after it.

**Fix.** The tail cannot be dropped, since it may have committed, nor written anew, since a payment's record is written once. So the loss records how many deposits it has, and the feed lists
those under the last of the skipped numbers. Their old numbers are missing. No record changes: a page only looks them up under the numbers that they had.

Doing that at every unknown loss was the first plan. But after a lost zone and a reboot nothing is usually lost, and deposits that had committed would have been listed twice. So it takes a commit that
the chosen copy lacks, and none of the tail's own term, and it leaves out what a store or a second log holds.

**Cost.** A field in a loss, which is written only if it is used. If such a tail had committed after all, a reader meets its deposits again. No recovery can tell, and the manual already has readers match by `payment` after a loss.

**What remains.** A restored bank that runs on unnoticed gives out deposit numbers again, and a later recovery does not know from where.

**Tests.** `the_deposits_of_an_uncommitted_tail_take_no_number_that_was_given_out`, which failed before, loads real processes and repeats until a leader is left with a tail.
`deposits_get_new_numbers_only_if_a_lost_commit_may_have_taken_their_place` is for the plan, and `moved_deposits_are_listed_once_under_the_last_skipped_numbers` for the feed.
