# ferry-3, ferry-4: a drill still wrote to its bucket

**Found by** a tester, a model, in the fix of notary-2, by which a drill only reads its bucket. No release had drills.

| | How it showed | Cause | Fix |
|---|---|---|---|
| ferry-4 | A second `recover` in a drill, without `--drill`, closed the real archive, which the drill knew by another name. The real bank stopped. | `recover` told a drill by the answers in hand, and has none as it begins to fence. | Once an answer has shown a drill, the run is one. |
| ferry-3 | A drill's empty stores pruned the bucket. Nothing was lost. | A store learns of the drill from its log, and pruned before it had one. | A store prunes only the archive that its log names. |

**Test.** `a_drill_that_reads_the_real_archive_under_another_name_leaves_the_real_bank_running` now leaves something to prune, and recovers the drill a second time. It fails without either fix.
