# Leads about sequencers, time and marks

Each was read against the code. Only those that name a test or a bug were run.

| Lead | Outcome |
|---|---|
| Two old hellos at once rewind log time. | Reproduced and fixed: [core-1](bugs/core-1-late-hellos-set-log-time-back.md). |
| A sequencer that was replaced vouches for older backups. | Covered by the fix of [vouch-3](bugs/vouch-3-a-stale-marker-vouches-for-backups.md), if the backups are from after it lost its vote. It has no test of its own. |
| Two stores that hung since before the backups let `recover` say that nothing is lost. | Fixed with vouch-3: `stores_that_hung_since_before_the_backups_are_no_witnesses`. |
| `--disks-are-current` during the roll call states an unknown loss. | Reproduced and fixed: [desk-2](bugs/desk-2-a-verdict-before-the-roll-call-ends.md). |
| A mark of an overruled generation counts as met, though no loss was accepted. | Fixed for the treasury with mark-1, and for nodes with [operator-11](bugs/operator-11-an-old-generation-clears-and-is-dropped.md). |
| A held bank may not answer a retry of its last spend. | True, and in the manual. Nobody knows the tail to be committed until there is a leader. The answer is late, never wrong. |
| A follower whose disk hangs stops the leader's trimming. | Reproduced and fixed: [core-3](bugs/core-3-hung-follower-stops-trimming.md). |
| A sequencer that cannot bind its port adds a log file at each start. | No longer: a node tries its port before it opens its log. |
| "demoting a voter" has the key `node` twice. | No longer: the key is `voter`. |
| A leader that is resumed from an image writes a term twice. | Not run on real processes. It is the open part of [fork-known-3](bugs/fork-known-3-a-copied-marker-vouches.md), and the simulator's `resumed-process`. |
| `rotate seed` writes the new seed before it is refused for log time. | True. A tester found that it works when run again after `confirm-time`. |
