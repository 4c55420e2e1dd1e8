# late-1: one unread payout hides a fork's from `tallow treasury doubtful`

**Found by** a tester of the latest fixes (a model). The fix of [treasury-known-edge-13](treasury-known-edge-13-a-forks-deposits-are-never-listed.md) made it.

**How it showed.** With one payout unread in the feed, the command listed none of a fork's. They came only once the reader had gone on.

**Cause.** The command listed up to the number before the feed's next payout. A fork's can have that very number, or a higher one.

**Fix.** It reads the rest of the feed, and lists every doubtful payout whose quote is not in it.

**Cost.** The command reads the unread feed too, which is 17 pages at most.

**Test.** `melts_that_survive_on_a_store_of_a_fork_are_listed` now leaves a payout unread.
