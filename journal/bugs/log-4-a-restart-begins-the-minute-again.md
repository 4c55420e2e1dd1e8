# log-4: a restart begins a lost zone's minute again

**Found by** a tester of the log (a model).

**How it shows.** The leader's process was restarted 50 s after a zone went down. At 100 s the zone still had its vote, so a reboot of the other
sequencer stopped the bank.

**Cause.** `is_silent_for` measures silence on the leader's own clock, which starts with its process. Neither the log nor the other voter is asked.

**It is open.** No fix has been tried.

**Test.** `a_lost_zones_minute_is_not_started_again_by_restarts`, in `crates/sequencer/tests/group/stoppages.rs`, is marked as expected to fail. It is
scripted, with its control.
