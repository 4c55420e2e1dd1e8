# treasury-8: an interrupted `tallow issue` that is run again makes the money twice

**Found by** a tester of the treasury (a model).

**How it showed.** The gateways stalled after the swap, a caller's timeout ended the run, and the second run issued another 100.

**Cause.** The saved swap was deleted before the closing mark was fetched, so a network call lay between "forgotten" and "exited".

**Fix.** The order is swap, mark, keep the token, print, forget the swap. See [treasury-7](treasury-7-payouts-are-printed-before-their-mark.md).

**Left.** A process cannot delete a file and exit in one step, so one sync of a folder still lies between them. A run that is killed there has printed its whole
token, and `--uncollected` lists it.

**Cost.** That of treasury-7.

**Test.** `an_issue_that_is_ended_while_it_waits_for_its_mark_makes_its_money_once`. Before, 200 was outstanding. The
finder's script no longer gets through its set-up: it needs a run that is still waiting after it has printed, and the run has exited with 0 by then.
