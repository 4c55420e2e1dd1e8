# log-4: a restart begins a lost zone's minute again

**Found by** a tester of the log (a model).

**How it shows.** The leader's process was restarted 50 s after a zone went down. At 100 s the zone still had its vote, so a reboot of the other
sequencer stopped the bank.

**Cause.** `is_silent_for` measured silence on the leader's own clock, which starts with its process. Neither the log nor the other voter was asked.

**Fix.** A hello says for how long its sender has had no sign of each voter. A process that has never heard that voter adds what came before its own
start, once it has listened for 2 s itself. So the count passes through any number of restarts in turn. Writing it in the log was turned down: it would
be a stored format for a hint, and demoting a voter is safe at any time.

**Cost.** Four bytes in a hello while all is well. If both restart at once, the minute still begins again.

**Test.** `a_lost_zones_minute_is_not_started_again_by_restarts`, in `crates/roles/sequencer/tests/group/stoppages.rs`.
