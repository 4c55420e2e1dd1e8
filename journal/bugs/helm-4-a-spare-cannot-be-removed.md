# helm-4: `apply` cannot remove a spare sequencer while the zone's newest one is down

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** `apply` waited to hand the log and the vote to the dead spare, though the node that left had no vote, and then failed.

**Cause.** Each sequencer that leaves is paired with its zone's newest, and `voters::replace` waits for that one to catch up.

**A likely fix.** Wait only if this plan adds the new one, or if the node that leaves has a vote.

**Test.** `a_spare_leaves_while_its_zones_newest_one_is_down` is expected to fail.
