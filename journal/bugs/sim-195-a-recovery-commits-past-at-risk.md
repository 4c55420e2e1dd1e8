# sim-195: a recovery may commit more than `at_risk` before the archive has it

**Found by** `tallow-sim 195 --at-risk` at 2c00bdf2, which failed as BadEntry. That failure was the observer's. Tracing it showed a second matter, which is open.

## The observer missed a commit

A new leader had its own first entry acknowledged. Under `at_risk` it then committed only as far as an entry of the term before, since the archive was down. The observer knew only commits of a leader's own term,
so it took the records that stores then held for uncommitted.

It now follows such a commit if an entry of the leader's term beyond it has been acknowledged, which is Raft's condition. **Nobody else has read that change.**

## What is open

At first the observer followed such commits across a recovery too. The same seed then failed as NotSaved: the new generation's first leader announced the recovery's entry as committed, and with it
a spend that the hold had kept back. That made 18 unarchived, with `at_risk = 16`.

It was not traced whether a store or a signer is told of that spend before it is archived. If so, losing the region in that moment could lose more than `at_risk`, by the spends at the end of the log.
The observer judges the first commit after a recovery as it did before, once an entry of the leader's own term commits. To see the failure, remove the comparison of generations in `Observer::raft`.

**No test yet.**
