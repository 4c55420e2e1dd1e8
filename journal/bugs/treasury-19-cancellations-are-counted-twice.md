# treasury-19: cancellations that are sent again after a loss are counted twice

**Found by** a tester of the treasury (a model).

**How it showed.** The books showed 987 owed and 53 cancelled, where 1,000 and 40 were right. The audit passed.

**Cause.** A cancellation of which no record is left is committed as new, though the books still count it.

**It is open.** It is [treasury-known-edge-12](treasury-known-edge-12-deposits-are-counted-twice.md) with the other sign, and the same two arguments hold. `again` does not settle it: it says that the
cancellation once cleared, but not whether the surviving books count it.

**Test.** `reports_and_cancellations_that_are_sent_again_are_counted_once`, which is expected to fail.
