# leads-4: a retry of a locked mint that had committed got 20008

**Found by** a tester who followed other testers' leads (a model).

**How it showed.** An unsigned mint was under way at a gateway with slow links, and the signed one cleared at another. The unsigned one was sent
again, and got 20008 in 10 of 10 tries.

The cause, the fix, its cost and the test are those of [api-1](api-1-retry-shares-a-refusal.md). The test has a case for a mint.
