# mark-1: a mark of lost history is passed if it comes after a recovery that knew of no loss

**Found by** the author of the fix of treasury-1, when a test of treasury-18 took this path by accident (a model).

**How it showed.** Every node was restored, and `recover` began a generation with "Nothing is lost". The core system's mark then got 200 and a new one.

**Cause.** A mark of a generation that is overruled counts as met, whether or not the log holds it and whether or not a loss was accepted. A signer does not even keep it.

**It is open.** No fix has been tried. The signer should pass on such a mark. The leader should stop unless its history covers it or an unknown loss has been accepted since,
and `recover` should then state that loss.

**Test.** `a_mark_that_comes_after_a_recovery_which_knew_of_no_loss_is_not_passed`, which is expected to fail.
