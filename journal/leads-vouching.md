# Leads on vouching and `recover`'s verdict

| Lead | Outcome |
|---|---|
| A delayed `ConfirmDisks` can end the hold of a later restore | Reproduced on the sequencers' rig, and fixed: the word names the incarnation that was held. `a_word_that_comes_too_early_or_too_late_ends_no_hold`. The simulator's judge counts no other word. |
| A `recover --disks-are-current` that is still running answers a second hold | True, by reading, and left. The power would have to fail and the disks be restored before the command has seen a leader or given up. |
| A fork's signer with a higher version hides a freeze | Reproduced in a unit test, and fixed with [roll-3](bugs/roll-3-a-restarted-signer-forgets-former-keys.md). |
| A stale leader sets `has_heard_leader`; signers that hung are witnesses | Gone with [the witnesses](what-proves-nothing-lost.md). |
| `admin/`'s own view brings its treasury keys unguarded | Left. The folder is what made the rotations, and only one that has followed a fork from before the kept key could be wrong. |
| Release 0.3.0 runs on a log that this one has written | True, and it would take an acknowledgement or an amended recovery for damage. The log's version is now 4, which it refuses by name. |
| An amendment can make a seed active that no vault has | Left. Coins of that seed exist, so it must stay. It is the same as a vault that is older than the log, and the refusal names the way out. |
| Plain `recover` once began a generation during a replacement of all three machines | Not reproduced. A bank that has no leader for a second is recovered, with no loss if the logs prove that. |
| A bundle that is written during a change of address keeps its route; a backup under a name that was taken back is set aside in silence | Not looked into. |
