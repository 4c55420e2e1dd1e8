# operator-10: two old disks serve without the third, which holds the truth

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Two zones were backed up while the third had lost its vote. Later they were restored while it was paused, and 20 spent coins cleared
again within 5 s.

**Cause.** The old logs list two voters. A sequencer without a marker needs only the reports of the voters that it knows, and the roll call makes do
with two replicas.

**It is open.** No fix has been tried.

**Test.** `two_old_disks_wait_for_the_third_even_if_it_had_no_vote_in_their_time`, in `crates/sequencer/tests/group/old_disks.rs`, is marked as
expected to fail. It is scripted, and first checks that backups from a time with three voters do wait.
