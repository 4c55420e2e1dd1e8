# sim-195: a recovery seemed to commit more than `at_risk` before the archive had it

**Found by** `tallow-sim 195 --at-risk` at 2c00bdf2, which failed as BadEntry. That failure was the observer's. Tracing it raised a second doubt, which proved to be no bug.

## The observer missed a commit

A new leader had its own first entry acknowledged. Under `at_risk` it then committed only as far as an entry of the term before, since the archive was down. The observer knew only commits of a leader's own term,
so it took the records that stores then held for uncommitted.

It now follows such a commit if an entry of the leader's term beyond it has been acknowledged, which is Raft's condition. A second model has [read that change](../changed-tests-for-0.7.md).

## The commit across a recovery

At first the observer followed such commits across a recovery too. The same seed then failed as NotSaved: the new generation's first leader announced the recovery's entry as committed, and with it
a spend that the hold had kept back. That made 18 unarchived, with `at_risk = 16`.

Only sequencers hear that announcement. A recovery's first entry, and the tail before it, are applied in memory so that the new voters are known. Stores, signers and operators are told nothing until an entry
after it commits (`Group::is_serving`). That entry opens a term, and the hold releases it only once the archive ends in that term, since no object of an earlier generation can be inherited. So the archive has every held spend before anyone hears of one.
The observer is right to count the recovery as committed only then.

**Test.** `nobody_hears_of_the_held_entries_that_a_recovery_keeps_until_they_are_archived` passed with no change to the bank. It fails if a sequencer serves as soon as it has applied the recovery's entry.
