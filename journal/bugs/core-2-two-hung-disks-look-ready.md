# core-2: with two sequencers' disks hung, every gateway stayed ready

**Found by** a tester of the core (a model), who froze both followers' file systems. No payment cleared, while `/ready` gave 200 and no alarm named a disk.

**Cause.** The followers answered heartbeats, so the leader never stepped down, and went on telling signers that it led.

**Fix and cost.** Those of [log-3](log-3-hung-disk-keeps-its-vote.md). For the first 10 s the gateways are still ready.

**Test.** `a_leader_whose_followers_disks_hang_steps_down_and_they_say_why`, in `crates/roles/sequencer/tests/group/hung_disks.rs`.
