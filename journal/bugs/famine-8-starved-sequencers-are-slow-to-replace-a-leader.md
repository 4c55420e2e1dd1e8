# famine-8: starved sequencers with slow syncs took up to 92 s to replace a leader

**Fixed in part.** On real processes the longest gaps were then 19 and 18 s, in two runs of four minutes, where the target is 15.
The first was of an earlier form, and ended with 10 s in which no payment cleared though the starving had stopped. That was not traced.

**Found by** a tester, a model, on real processes.

**How it showed.** With syncs of 1 s, and sequencers that ran for 0.1 s between stalls of 0.7 s on average, nothing cleared for 32 to 92 s in five runs of eight.

**Cause.** An election's time is measured with its stalls. After a failed one, the wait for its outcome was spent on the clock that stops during stalls, which ran at a sixth of the speed.

**Fix.** A process's own stalls count towards the wait for an election's outcome, and towards the time that it leaves to a rival. They still do not count against a leader.

The longest gap between commits in the sequencer's test rig, under that noise and one stall of the leader for 4 s, for 60 seeds of 100 s:

| | Over 15 s | Over 30 s | Longest |
|---|--:|--:|--:|
| Before | 12 | 10 | 65 s |
| After | About 10 | 0 | 30 s |

**What is left.** Elections fail as often as before, and each failure costs several syncs and stalls. So about one failover in six still takes over 15 s.

**No sure test:** it shows in about one failover of six, and 60 seeds take half a minute. `a_starved_process_gives_an_election_no_longer_than_a_healthy_one_does` guards the fix.
