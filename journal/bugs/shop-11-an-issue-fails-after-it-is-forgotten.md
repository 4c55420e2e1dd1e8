# shop-11: `tallow issue` makes its money twice if it fails in its last sync

**Found by** a tester of the commands (a model). It is what [treasury-8](treasury-8-an-interrupted-issue-is-made-twice.md) left.

**How it showed.** The last sync gave an error, or the run was killed in it. The same command was run again, and 14 had been issued for 7.

**Cause.** That sync comes after the saved swap is deleted, and its error became the exit status.

**Fix, for the error.** The token is printed and the swap forgotten, so the run has succeeded. It exits with 0, and warns that the file could come back.

**The kill is open, and no fix exists.** A run's last change to its folder comes before its exit. One that is killed in between leaves the same folder as one that has exited with 0, after which the same command must make new money.
Only an id from the caller could tell them apart, and existing callers give none.

Leaving the sync out would shorten that moment, and hide the report's script. But a power cut could then bring the file back after a 0, and the next run would give a second customer the same token.

**Cost.** None.

**Tests.** `an_issue_whose_last_sync_fails_makes_its_money_once`, and `an_issue_that_is_killed_as_it_exits_makes_its_money_once`, which is expected to fail.
