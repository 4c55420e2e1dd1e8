# mark-1: a mark of lost history is passed if it comes after a recovery that knew of no loss

**Found by** the author of the fix of treasury-1, when a test of treasury-18 took this path by accident (a model).

**How it showed.** Every node was restored, and `recover` began a generation with "Nothing is lost". The core system's mark then got 200 and a new one.

**Cause.** A mark of a generation that is overruled counted as met, whether or not the log held it and whether or not a loss was accepted. A signer did not even keep it.
That is right for a node, which a recovery either hears or knows to be silent. But a recovery does not hear the core system.

**Fix.** A signer keeps such a mark, also when it enters a generation, and a barrier lists the treasury's marks apart. The leader passes one only if its log holds it,
or an unknown loss has been accepted since, which is the rule that `recover` already had. Otherwise it counts the commit as missing from its own generation. From there all is as for any
lost commit: the bank stops, the sequencers remember why, and `recover` states an unknown loss.

Refusing the mark, as for a rival history, would have been less code. But the bank would have gone on clearing the lost spends' coins. Letting the signer ask the leader
first would have dropped a mark that is shown to a stopped bank.

**Cost.** Four bytes in a barrier. As in `recover`, a mark from before the last 512 terms is given the benefit of the doubt.

**Tests.** `a_mark_that_comes_after_a_recovery_which_knew_of_no_loss_is_not_passed`, which failed before and now goes on through the recovery, and
`a_mark_of_an_earlier_generation_stops_the_bank_only_if_the_recovery_lost_it`.
