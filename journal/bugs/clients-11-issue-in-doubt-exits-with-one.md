# clients-11: `tallow issue` exits with 1, not 4, when the bank gives no answer

**Found by** a tester of the clients (a model).

**How it showed.** By its status a caller could not tell a run that may have made money from one that made none.

**Cause.** Only `tallow treasury` mapped a doubt to its status.

**Fix.** The handler that every command's error passes through gives 4 for a doubt.

**Cost.** None.

**Test.** `an_issue_that_is_in_doubt_has_the_status_that_says_to_run_it_again`, which failed before.
