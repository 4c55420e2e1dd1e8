# famine-2: commits that waited for the archive kept retries out

**Found by** a tester (a model).

**How it showed.** At `at_risk = 0` with the bucket away, 768 new payments filled the signers' room. The retry of a spend that was already archived then waited 30 s at an idle bank, and got 503 `overloaded`.

**Cause.** A signer hands back what waits for the leader once the leader is silent for a second. A leader that holds its commits still answers polls.

**Fix.** A claim or read index that has had no answer for a second longer than any commit takes counts as the same stall. The signer hands that work back, and gateways treat the time as an outage.
The retry now gets its signatures at once, and new payments wait 55 s.

The leader could have said that it holds commits, which would be quicker. The signer's own clock also covers every other cause, such as disks that hang under a majority.

**Cost.** A retry can still wait in the first 3.5 s of such an outage, since syncs may take 2.5 s. It is refused if a thread already holds 64 MiB of payments.

**Test.** `work_that_waits_for_held_commits_is_given_back`.
