# log-9: with syncs of 1.6 s no leader is ever elected

**Found by** a tester of the log (a model).

**How it shows.** A bank on such disks cleared payments in about 3 s each. Once its leader restarted, none cleared in 120 s, while the term rose to
46.

**Cause.** An election takes two syncs in turn. A candidate's patience doubles only up to 3 s, so it ignores the vote that arrives at 3.2.

**It is open.** No fix has been tried.

**Test.** `disks_that_are_fast_enough_to_commit_are_fast_enough_to_elect`, in `crates/sequencer/tests/group/stoppages.rs`, is marked as expected to
fail. It is scripted, and first checks that syncs of 1.2 s elect one.
