# operator-10: two old disks serve without the third, which holds the truth

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Two zones were backed up while the third had lost its vote. Later they were restored while it was paused, and 20 spent coins cleared
again within 5 s.

**Cause.** The old logs list two voters. A sequencer without a marker needs only the reports of the voters that it knows, and the roll call makes do
with two replicas.

**Fix.** Two restored sequencers have no marker, so nothing [vouches](../vouching.md) for them, and they are held. The hold comes before Raft. A held
leader would have committed entries of its own, and forked from the third. As it is, the third repairs them when it wakes, with no operator.

**Cost.** After a power cut while a zone has lost its vote, the other two wait for that zone or for an operator.

**Test.** `two_old_disks_wait_for_the_third_even_if_it_had_no_vote_in_their_time`, in `crates/roles/sequencer/tests/group/old_disks.rs`, and
`a_sequencer_that_knows_more_ends_a_hold_and_repairs_the_others`, in `holds.rs` beside it.
