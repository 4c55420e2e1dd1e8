# treasury-19: cancellations that were sent again after a loss were counted twice

- **Found by** a tester of the treasury (a model).
- **How it showed.** The books showed 987 owed and 53 cancelled, where 1,000 and 40 were right. The audit passed. The last honest mints would have been held as overdrafts.
- **Cause.** A cancellation of which no record is left is committed as new, though the books still count it. `again` does not settle it: it says that the cancellation once cleared, but not whether the surviving books count it.
- **Fix, cost and tests** are those of [treasury-known-edge-12](treasury-known-edge-12-deposits-are-counted-twice.md). The same pass sums the cancelled deposits and the refunds, and this correction does loosen the limit on mints.
