# weft-2: a tail's lock clears once its twin is archived

**Found by** a tester of the core (a model), who followed an earlier tester's lead on real processes.

**Steps.** Buy one locked secret under two keysets. Pause one follower for 3 s, then the other, send a melt of the newer coin, and cut the power. Recover without the old leader.
Spend the older coin, and wait until its keyset is archived. Start the old leader, and recover again.

**How it showed.** The melt had been refused as a twin, which is final. After the recovery it was `PAID`, so one locked secret was spent twice.

**Cause.** A recovery asks the sources for the records under a tail's keys, and their answers left out tombstones.

**Fix.** A look-up among all serials gives a tombstone as a record of an archived epoch. That costs one more read for each such key, in recoveries only.

**Test.** `a_recovery_finds_a_twin_whose_keyset_is_archived`.
