# relay-2: with spares, a leader's bad link takes a zone's vote, and a zone's loss then stops the bank

**Found by** a model that tested a bank of real processes. Nothing was lost.

**How it showed.** Each zone had two sequencers. Only the leader's links to zone c's sequencers were cut, for 6 or 17 s. The leader kept the lead, and moved the votes to the four sequencers of the other zones.
Its zone was then killed and the cut ended. Nothing cleared until that zone was back, though four sequencers in two zones were up and linked (two runs of two). With one sequencer in each zone, the same faults cost under 1 s.

`status` had warned that the bank would stop without that zone. During the stop it said only that there was no leader. It did not name `recover`, which cured a like state with no loss, and it showed a former voter as a follower.

**Cause.** To give the spares votes, the leader took the silent zone's vote away after 2 s. A bank without spares waits a minute for that.

**Fix.** The spares' votes are [added to the three](../spare-sequencers.md#five-voters), and the silent zone keeps its own for a minute. After that a bank with spares stops in this case just as one without does,
and `status` names `recover`.

**Tests.** `a_zone_that_the_leader_cannot_reach_stands_in_for_the_leaders_own`, and `a_zone_that_was_away_stands_in_for_another_with_no_operator` on real processes. A quarter of the simulator's `--spares` seeds have the bad link.
