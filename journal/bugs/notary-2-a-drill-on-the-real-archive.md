# notary-2: a drill stopped the real bank, if it reached its archive under another name

**Found by** a tester, a model, in the fix of novice-2.

**How it showed.** The drill's `bank.toml` named the real bucket by another `endpoint`. `recover --drill` took the archive over, and the real bank stopped with "history lost". Its own recovery then inherited the drill's pause, which no command ends.

**Cause.** A drill was a whole restore, so it closed the archive and wrote its own log there. Its only guard compared names.

**Fix.** A drill has no archive. `recover --drill` reads the bucket without closing it, and the generation's first entry clears the ledger's archive and `at_risk`. Sequencers and stores then write nothing there, and `apply` takes up none.
No archive can hold a drill's pause now, so the rule that dropped an inherited one is deleted.

| Option | Verdict |
|---|---|
| Refuse a "copy" that is still growing | It misses a bank that is down at that moment, as in the tester's script, and needs a timer. |
| Write a probe, and look for it under the real name | A drill's machines should not reach that name, so silence would prove nothing. |
| Compare the objects' dates with their sealed times | Replication and `cp -a` keep the dates. |
| **Write nothing** | Chosen. Which bucket it is no longer matters. |

**Cost.** A drill does not rehearse the writing of a new archive.

**Test.** `a_drill_that_reads_the_real_archive_under_another_name_leaves_the_real_bank_running`.
