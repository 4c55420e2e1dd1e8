# issue-1: `tallow issue` fails if an epoch ends after it has waited for its turn

**Found by** the wallet's test `no_coin_expires_behind_a_scan_that_the_bank_does_not_answer`, on a machine with five times more work than cores.

**How it showed.** "waiting for another `tallow issue`", and then "no money was issued: refused for good" with code 12002 and status 1. The answer was true and
nothing was lost, but the end of an epoch is no reason to fail.

**Cause.** The command makes a new swap after that refusal, for up to 10 s. It counted those from its own start, so a wait behind another run, or for a slow bank, used them up.

**Fix.** They count from the first refusal.

**Cost.** None.

**Test.** `an_issue_that_has_waited_long_for_its_turn_outlasts_the_end_of_an_epoch`, which failed with that message before.
