# log-8: partitions alone push the measured time ahead

**Found by** a tester of the log (a model), with zones in network namespaces.

**How it showed.** After a few cuts of 30 to 45 s, `/v1/time` had a `lag` of 58 for good, or was never `current` again. Every clock was right.

**Cause.** The kernel goes on retransmitting on a connection that the node has closed, and delivered hellos a minute late. An uptime that is a minute short
passes for a reboot, so the leader anchored the old uptime to the present time. That machine's measure was then a minute ahead.

**Fix.** A hello carries its sender's steady time, and echoes the latest that it has had from the receiver. Its clocks count only if that echo is under 2 s
old by the receiver's own clock. Dropping hellos that are out of order was the simpler idea, but after a pause or a cut the old ones come in order.

Our first version let the same test decide whether a peer is in contact. A returning voter then lost its place to a replacement, which
`a_replacement_leaves_the_learners_place_to_a_voter_that_is_back` caught. Contact and clocks are now kept apart.

Our first test passed without the fix, because it delayed only the hellos of the same two followers. A second old hello of a machine that is already
anchored ahead does nothing, and a lock is dated by the earliest measure. The leader must change.

**Cost.** After a silence of 2 s, a peer's clocks count again after one round trip of hellos, not after one hello. A measure that 0.3.0 has already pushed
ahead stays so until `tallow confirm-time`.

**Test.** `hellos_that_arrive_a_minute_late_do_not_move_the_time`. Without the fix a lock is dated 59 s ahead.
