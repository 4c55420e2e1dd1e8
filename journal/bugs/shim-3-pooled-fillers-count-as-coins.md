# shim-3: pooled fillers count as coins

**Found by** a tester of the fix of [torn spends](../torn-spends.md) (a model), on real processes. That fix caused it, and release 0.6.0 has it. It is fixed.

**Steps.** In a bank of three ranges, melt 48 coins of 64. Lose the logs and the middle range, accept the loss, copy the disks, and repeat the melts.
Stop zone c, put back the others, and recover. Start zone c, and recover again.

**How it showed.** `outstanding` and `deficit` both rose by 896, though no coin was spent twice and nobody can use that money. Without the retries, neither did.

**Cause, by reading.** A recount raises each total by as much as the records exceed it. The books counted those inputs before the first loss, so the pooled ones only fill that gap. Their fillers exceed `issued`, and nothing pays for them.

**Fix.** There are no fillers. A retry writes a repair claim, which only moves the books' [drift](../drift.md), so it fills the same gap whether it commits here or is pooled.
Fillers that 0.6.0 wrote stay as plain outputs, since a store reports only sums.

**Test.** `retries_that_are_lost_and_pooled_leave_the_books_as_they_were`.
