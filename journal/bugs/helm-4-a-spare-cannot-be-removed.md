# helm-4: `apply` cannot remove a spare sequencer while the zone's newest one is down

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0.

**How it showed.** `apply` waited to hand the log and the vote to the dead spare, though the node that left had no vote, and then failed.

**Cause.** Each sequencer that leaves is paired with its zone's newest, and `voters::replace` waits for that one to catch up.

**Fix.** `apply` unlists a sequencer at once if it has no vote, its zone has a voter, and its heir was listed already. Only the command knows whether the heir is new, so the leader's rule is unchanged.

**Test.** `a_spare_leaves_without_waiting_for_another_spare_unless_its_zone_has_no_voter`. It replaces one that asked the leader directly.
