# sim-1004: a store that a recovery had missed was sealed as read

**Found by** the simulator, in seed 1004 at `cb5dcc67`. The first guess was sim-4, but the seed failed in the same way after that fix.

**How it showed.** A loss was accepted without one zone. That zone's store came back with spends that the bank lacked, and was then replaced.
A second recovery could not read it, since the source refused its certificate, and rightly listed it as `missed`. A third was given its folder, and read nothing of it.
The coins of those spends could be spent again, although the operator had done what the report asks for.

**Cause.** The second recovery began with a roster that still had the store, so it did not count the store as withheld. It sealed every node that answered and was not withheld.
A seal says that the node was read, and the folder keeps it.

**Fix.** A recovery does not seal a removed node that it lists as missed. `--without` still gives one up.

**Cost.** While such a node runs and the roster lists it, later recoveries name it again.

**Left.** A missed node that the new generation still lists is sealed as before. Unsealed, it would stop the bank, and `recover` would begin again for as long as the source refuses it.
That needs a source that refuses a member. No run has shown it. Nor does the fix take back a seal that is already on a disk.

**Test.** `a_removed_store_that_the_sources_refuse_is_not_sealed_as_read_unless_it_is_given_up`, which failed first. It uses mock nodes, and the case was not played on real processes.
The seed passes too, but that shows little: it takes another course once the seal is not sent.
