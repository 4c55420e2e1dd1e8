# annal-3: after pooling and `resume-mints`, the deposits owed stayed too low

**Found by** a tester who checked a record of clients' requests (a model), in one run of two. That record was not kept, so the cause comes from reading. A direct test then showed the same error: one deposit too few.

**Cause.** `resume-mints` sets the sum of deposits to what the feed lists, but to no less than the books had at the loss. A pooled deposit enters the feed only when it is sent again, and one whose report got no answer may never be.
The floor covered it only until a new deposit came during the hold. The feed's sum then reached the floor without it.

**Fix.** The correction exists for deposits that were counted twice, and only what a loss left in the books and on no store can be. So it now takes off no more than that.

**Tests.** `a_deposit_that_is_on_record_stays_owed_though_it_was_not_sent_again` and `a_pooled_deposit_stays_owed_beside_one_that_comes_during_the_hold`.
