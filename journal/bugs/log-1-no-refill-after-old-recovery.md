# log-1: no sequencer could be refilled after a recovery and 512 elections

**Found by** a tester of the log (a model), who recovered a bank once and then restarted its leader 600 times.

**How it showed.** A sequencer on an empty disk stayed at position 0, and logged "entered a generation" once a second. `apply` stood at 0%.
The bank had two sequencers for good.

**Cause.** An outline remembers 512 terms. `History::covers` gives an older entry the benefit of the doubt only within the generation of the
oldest term remembered. An empty log stands at position 0 of generation 0. Once that generation was forgotten, the leader's snapshot did not
cover the empty log, and so passed for a fork. The cure for a fork is to empty the log, which changed nothing.

**Fix.** Every outline covers the empty log. It is in `covers`, so the roll call, the stores' feed and `recover` get the same answer. Nothing
that is stored changes, so a bank that is stuck in the loop leaves it with the upgrade.

**Not chosen.** An outline could keep the first term of each generation for ever, and so tell whether an old log is a prefix of its own. That
would not help the banks that have already forgotten, and it gains little: a log from before the recovery is set aside and refilled as an
empty one. The other bounded list, the 128 generations of a lineage, costs one more recovery, and stops nothing for good.

**Cost.** None.

**Tests.** `crates/roles/sequencer/tests/group/old_age.rs`, for an empty disk and for one from before the recovery. The first draft passed without the
fix. Its stores reported their progress under generation 0, so no log was ever trimmed, and no snapshot was sent.
