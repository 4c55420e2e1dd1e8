# screen-10, screen-13: the status page said more than it knew

**Found by** a tester of the pages (a model).

**How it showed.** It said "All is well" in a pause, and with no archive. When its own server stalled, it reported an outage of the bank.

**Cause.** Its verdict read neither field. Any failed fetch was "No answer", and a look whose timers ran out during a stall was published like any other.

**Fix.** The verdict names a pause and a missing archive. Only its server's 503 counts as the bank's silence, and all else is "Not known". The server drops a look during which it did not run for half a second.

**Cost.** On a starved machine the page says "Not known" more often.

**Test.** `the_page_names_a_pause_and_a_missing_archive_and_does_not_blame_the_bank_for_its_own_server`. No test stalls the server in the middle of a look.
