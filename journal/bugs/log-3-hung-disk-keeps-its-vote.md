# log-3: a sequencer whose disk hung kept its vote, and looked well

**Found by** a tester of the log (a model), who let one follower's syncs never return, and rebooted the other 90 s later.

**How it showed.** `status` was green before the reboot. After it no payment cleared, and nothing named the disk.

**Cause.** Heartbeats are answered without a sync, so that a slow disk does not look dead. But every judgement of a peer rests on those answers: its demotion, the leader's
stepping down ([core-2](core-2-two-hung-disks-look-ready.md)), and how much log is kept for it ([core-3](core-3-hung-follower-stops-trimming.md)).

**Fix.** A sequencer whose write has taken 10 s ignores Raft's messages until it ends, and raises the alarm `disk`. All three rules then treat it as dead, with no change of their own.
To stop the process would have been as short, but a disk that comes back would then need a restart, and a process that waits on a disk cannot always exit.

**Cost.** The minute before a demotion begins 10 s after the disk hangs. Disks whose every sync takes over 10 s no longer keep a leader.

**Test.** `a_voter_whose_disk_hangs_is_done_without_like_a_dead_one`, in `crates/roles/sequencer/tests/group/stoppages.rs`.
