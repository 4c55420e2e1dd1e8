# core-3: a follower whose disk hung kept the leader from trimming

**Found by** a tester of the core (a model), who froze one follower's file system under load. The leader's log grew with every payment.

**Cause.** The leader keeps what a follower in contact has not matched, and this one stayed in contact.

**Fix and cost.** Those of [log-3](log-3-hung-disk-keeps-its-vote.md). The follower may need a snapshot when its disk returns.

**Test.** `a_follower_whose_disk_hangs_holds_back_no_trimming_and_returns_with_its_disk`, in `crates/roles/sequencer/tests/group/hung_disks.rs`.
