# fork-8: the fault of treasury-12 also pays a melt twice, mints a deposit twice, and calls a spent coin unspent

**Found by** a tester of forks and recoveries (a model).

**How it showed.** As [treasury-12](treasury-12-a-claim-outlives-its-generation.md), with a melt, a mint and a status query waiting in the signer.

**Cause.** The same. The status query has no claim: it compared its old "absent" with the new leader's lower position, and found it late enough. So a
generation on each claim, which was the first idea, would have left this.

**Fix and cost.** Those of treasury-12. Every kind of task dies with its generation.

**Test.** `an_absence_in_the_old_generation_is_not_called_unspent_in_the_new`, which failed before.
