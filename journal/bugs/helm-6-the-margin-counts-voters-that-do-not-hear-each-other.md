# helm-6: the margin counted voters that do not hear each other

**Found by** a tester, a model, on real processes.

**How it showed.** With the link between the two followers cut, `status` said that the bank could take one more failure. The leader's death then stopped it.

**Cause.** The margin counted the voters that were up. Only the lines about the loss of a zone read which voters each one does not hear.

**Fix.** Both ask `why_no_majority`, whether some voter that is left could gather a majority. The margin is the most failures that every choice of voters survives by that rule.

**Not covered.** Only the leader talks to spares, so `status` cannot tell that a spare is cut off from the followers, and counts it among the failures "one after another".

**Test.** `the_margin_counts_only_voters_that_hear_each_other`.
