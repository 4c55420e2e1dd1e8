# mortise-2: spends cleared on an object that a restore refuses

- **Found by** a tester of the archive's fixes (a model).
- **How it showed.** At `at_risk = 0`, clear 1,390 swaps of 128 outputs, for a log just under one object's 4 MiB. Move the archive with `apply`, hold the leader's first write there, and send 100 more swaps. Let one more object through, and lose every disk. In two runs 47 and 31 had cleared. `recover` refused the new place, and a restore from the old one left their coins unspent.
- **Cause.** Since the fix of [hoist-2](hoist-2-an-emptied-archive-passes-while-it-catches-up.md), a place is refused until one object reaches the log's end. Commits still counted on the objects before that one.
- **Fix.** Neither commits nor answers to the core system count on a place that is still arriving. In the same run no swap now clears.
- **Not chosen.** To end the refusal at the committed position. A new leader may not know that position yet.
- **Cost.** They wait until a new place has caught up.
- **Test.** `no_commit_counts_on_an_object_that_a_restore_refuses`. The core system's part has no test.
