# relay-2: with spares, a leader's bad link takes a zone's vote, and a zone's loss then stops the bank

**Found by** a model that tested a bank of real processes. It is open, and nothing is lost.

**How it showed.** Each zone had two sequencers. Only the leader's links to zone c's sequencers were cut, for 6 or 17 s. The leader kept the lead, and moved the votes to the four sequencers of the other zones.
Its zone was then killed and the cut ended. Nothing cleared until that zone was back, though four sequencers in two zones were up and linked (two runs of two). With one sequencer in each zone, the same faults cost under 1 s.

`status` had warned that the bank would stop without that zone. During the stop it said only that there was no leader. It did not name `recover`, which cured a like state with no loss, and it showed a former voter as a follower.

**Cause.** The leader judges a voter's silence by its own link alone. It does not hand over to a sequencer that hears all three zones, so the exposure lasts as long as the bad link.

**A fix** would ask the other voters whom they hear before a zone loses its vote, and hand over the lead if one of them hears that zone. `status` should name `recover` when two of four voters are silent, as it does for one of two.

**No test yet.**
