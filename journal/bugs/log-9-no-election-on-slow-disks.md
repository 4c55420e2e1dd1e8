# log-9: with syncs of 1.6 s no leader was ever elected

**Found by** a tester of the log (a model), who slowed every sequencer's syncs and restarted the leader. The term rose to 46, and no payment cleared.

**Cause.** An election takes the candidate's sync and then the voter's. A candidate's patience doubled only up to 3 s, so it gave up just before the vote came.

**Fix.** The ceiling is five of the node's own writes, if that is more. A high ceiling for everyone would make a bank with fast disks wait that long after a run of lost votes.

**Cost.** None on fast disks. A candidate with a fast disk still gives a voter only 3 s, so it can upset the elections of two peers whose syncs both take longer than that.

**Test.** `disks_that_are_fast_enough_to_commit_are_fast_enough_to_elect`, in `crates/roles/sequencer/tests/group/stoppages.rs`.
