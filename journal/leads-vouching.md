# Leads on vouching and `recover`'s verdict

| Lead | Outcome |
|---|---|
| A delayed `ConfirmDisks` can end the hold of a later restore | Reproduced on the sequencers' rig, and fixed: the word names the incarnation that was held. `a_word_that_comes_too_early_or_too_late_ends_no_hold`. The simulator's judge counts no other word. |
| A `recover --disks-are-current` that is still running answers a second hold | True, by reading, and left. The power would have to fail and the disks be restored before the command has seen a leader or given up. |
| A fork's signer with a higher version hides a freeze | Reproduced in a unit test, and fixed with [roll-3](bugs/roll-3-a-restarted-signer-forgets-former-keys.md). |
| A stale leader sets `has_heard_leader`; signers that hung are witnesses | Gone with [the witnesses](what-proves-nothing-lost.md). |
| `admin/`'s own view brings its treasury keys unguarded | Left. The folder is what made the rotations, and only one that has followed a fork from before the kept key could be wrong. |
