# region-1: between regions, losing the leader stopped the bank for up to minutes

**Found by** a stress test of 0.4.0 on real processes (a model).

**How it showed.** With zones 60 ms apart, 14 of 17 killed leaders left no leader for over 5 s, and one for over 150 s. Once the simulator had distances (064efb35),
`--load lost-lead` missed its bound in 15 of the 30 even seeds below 60, such as 0, 8, 22 and 24. That trial is left out of the command line there.

**Cause.** All of an election's randomness was 15 to 30 ms. Once a message took longer, both followers won their pre-votes and voted for themselves. The rule that
breaks a tie was used once for each lost leader, and the patience doubled alike on both.

**Fix.** A tie is broken in every term, and an election is given the round trip and the syncs that pings show. [The entry on elections at a distance](../elections-at-a-distance.md)
has the rest of what the bound of 150 ms and six round trips took.

**Cost.** Of two followers with equal logs the higher id now always goes first. A sequencer pings while it has no leader too. A new leader reads up to 4 MiB of its log before its first claim.

**Tests.** `between_regions_one_election_replaces_the_leader_within_three_round_trips` and the three after it, in `crates/roles/sequencer/tests/group/failover.rs`.
`a_lost_leader_is_replaced_in_time_at_any_distance`, in `crates/checks/sim/tests/lead.rs`.
