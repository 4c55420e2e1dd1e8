# glean-2: after a fork's log was gleaned, confirmed deposits were in no feed

- **Found by** a tester of the new recovery (a model), on real processes. The fix of salvage-2 caused it.
- **How it showed.** Each fork had given the numbers 1 to 6 to its own deposits. After the recovery the feed had six of the twelve, and sending the other reports again listed nothing.
- **Cause.** An item's key is its number, so the union had two items under one key. The hidden one's other records still said that it was listed.
- **Fix.** A source that has another history's records leaves the feed out of what it gleans. It keeps one fork's listings whole, as any source on a fork does, and the other's are listed anew when they are sent again.
- **Still so.** The books are one fork's and the records both forks', so "deposited and not minted" lacks the deposits of the fork that was given up.
- **Cost.** The kept fork's deposits are out of the feed until they are sent again, even if no number collided. The simulator's judge excuses just those records.
- **Tests.** `what_it_has_gleaned_changes_no_answer_before_the_recovery_and_can_leave_out_the_feed` and `a_fork_that_only_a_trimmed_log_holds_is_kept_if_more_was_spent_in_it`.
