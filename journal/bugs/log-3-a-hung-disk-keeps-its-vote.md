# log-3: a sequencer whose disk hangs keeps its vote

**Found by** a tester of the log (a model).

**How it shows.** A follower's syncs never returned. After 90 s `status` was green with three voters, and one reboot of the other follower then
stopped the bank. `recover` made no progress.

**Cause.** Heartbeats are answered without a sync, and any answer counts against silence, so it is never demoted. A rebooted sequencer needs a report
from every voter, and a report needs a sync.

**It is open.** No fix has been tried.

**Test.** `a_voter_whose_disk_hangs_is_done_without_like_a_dead_one`, in `crates/sequencer/tests/group/stoppages.rs`, is marked as expected to fail.
It is scripted, and first checks that a dead sequencer does no such harm.
