# famine-2: commits that waited for the archive kept retries out

**Found by** a tester (a model).

**How it showed.** At `at_risk = 0` with the bucket away, 768 new payments filled the signers' room. The retry of a spend that was already archived then waited 30 s at an idle bank, and got 503 `overloaded`.

**Cause.** A signer hands back what waits for the leader once the leader is silent for a second. A leader that holds its commits still answers polls.

**Fix.** While the leader says that it commits nothing, a signer hands back the spends that wait for it, and gateways treat the time as an outage.
The retry now gets its signatures at once, and new payments wait 55 s. A first fix went by the signer's own clock, and bred [usher-1](usher-1-slow-commits-starve-queries.md).

**Cost.** A retry can still wait until the leader says so: 1 s if the bucket fails, and 5 s if it hangs. It is refused if a thread already holds 64 MiB of payments.

**Test.** `spends_that_wait_for_held_commits_are_given_back_and_queries_are_kept`.
