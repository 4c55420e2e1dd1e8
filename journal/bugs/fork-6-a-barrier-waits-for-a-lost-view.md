# fork-6: after a recovery, one signer never asks for a barrier again

**Found by** a tester of forks and recoveries (a model).

**How it showed.** Status, restore and the treasury's calls hung at one gateway, with `tallow status` green, until its signer was restarted.

**Cause.** A barrier's answer is held until the signer has the view that it names, and no other barrier is sent meanwhile. A recovery dropped the tasks
but not that answer, and the new generation's view never reached the lost one's version.

**Fix.** `Barriers::release` drops an answer of another generation before it looks at it. It does not wait to be told of the change. That also keeps the
old answer's position and time out of a new view whose version happens to be equal.

**Cost.** None.

**Test.** `a_read_index_that_waits_for_a_view_of_the_old_generation_holds_up_no_other`, which failed before.
