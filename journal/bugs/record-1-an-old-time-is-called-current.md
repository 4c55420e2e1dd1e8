# record-1: a zone that wakes from a pause calls its old time `current`

**Found by** the tester who recorded clients' requests under faults (a model).

**How it showed.** For about 100 ms after a pause of 25 s, `/v1/time` was 25 s behind and `current`. `pay --lock 20s` made a lock that was already over.

**Cause.** The report blamed the signer, which measures the leader's silence from its first unanswered poll. Measuring from the last answer was the proposed
fix, and is not enough. There were three places where a reading carried no sign of its age:

1. The signer passed on the leader's last word for ever. An answer that waited in the socket through the pause would have renewed it.
2. The leader answered polls from a report that it renewed only after answering them.
3. The leader took hellos that had waited in the socket for fresh clocks. That is also [log-8](log-8-late-hellos-move-the-time.md).

**Fix.** A reading's age is bounded by a round trip on the reader's own clock. A poll's id holds the time when it was sent, and the present time counts for
2 s from then. The leader works the present time out when it answers. For hellos, see log-8.

**Cost.** A signer whose polls take over 1.75 s gives no current time, so wallets make no locks there. Readiness is unchanged.

**Tests.** `a_signer_that_wakes_gives_no_present_time_until_a_new_poll_is_answered` and `a_leader_that_wakes_gives_no_old_time_as_the_present`. Both failed
before. The second still fails with only its first two causes mended.
