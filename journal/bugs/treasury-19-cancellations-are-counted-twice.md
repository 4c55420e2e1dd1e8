# treasury-19: cancellations that are sent again after a loss are counted twice

**Found by** a tester of the treasury (a model).

**How it showed.** The books showed 987 owed and 53 cancelled, where 1,000 and 40 were right. The audit passed.

**Cause.** A cancellation of which no record is left is committed as new, though the books still count it.

**It is open.** It is [treasury-known-edge-12](treasury-known-edge-12-deposits-are-counted-twice.md) with the other sign, and the same two arguments hold. `again` does not settle it: it says that the
cancellation once cleared, but not whether the surviving books count it.

**A second reading** (by a model). That last sentence is true only after an unknown loss. After a known one the log is whole, so the books count every cancellation that cleared, and one with `again` could be written without being counted.
That needs a new kind of claim in the log, the stores' totals and the audit, and would trust the sender's `again` with the books. It does nothing for a core system that sends none, as in the test. It was not built.

**Test.** `reports_and_cancellations_that_are_sent_again_are_counted_once`, which is expected to fail.
