# kb-11: an archive that is out of reach cannot be told that the bank has left (a limit)

- **Found by** a reader (a model) of what the manual of 0.5.0 admits.
- **How it shows.** A dead bucket is given up, and comes back. A restore from an old `bank.toml` takes it, and later spends are unspent again.
- **Why no fix is possible.** The bucket goes out of reach on Monday, and is back on Friday. The operator has Sunday's copy of `bank.toml` and the vault, and restores on Friday.
  1. In one run the region was lost on Monday too. The restore must work.
  2. In another, the bank gave that bucket up on Tuesday, ran on with a new one, and was lost on Thursday. The restore should refuse.

  Nobody could write to the old bucket after Monday, and nothing of the bank's outlives Thursday but the new bucket, which Sunday's copy does not name. So the restore reads the same bytes in both runs.
  To forbid giving up a bucket would stop a bank with `at_risk` for ever.
- **What it takes.** A plan from before the change, though the manual says to back that up after each `apply`, and an old archive that was kept, though `bundles --without archive` says to delete it.
- **Not built.**

  | Option | Why not |
  |---|---|
  | Nodes keep the old credentials, and mark the bucket if it returns in time. | It would pass the test, but not the second run. It keeps stolen or retired keys in use. And the old name may be the live bucket's other name, or in a drill the real bank's archive. |
  | `recover` demands the time at which the bank stopped. | It already prints when the archive ends, before any loss can be accepted. An operator who misses that would copy the time from there. |

- **What to do.** Back up `bank.toml` after giving an archive up, delete the old one if it returns, and compare the time that `recover` prints with the time of the disaster.
- **Test.** `a_restore_refuses_an_archive_that_was_given_up_while_out_of_reach`, which is expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Refuse an archive whose last object is old.** It is as old in the first run, where the restore must work.
- **Leave word at a third place.** Sunday's plan would have to name that place, and it can be out of reach as the bucket was.
- **Mark the old bucket if it returns while the bank still runs.** The proof does not cover that case, and it is the one that the marked test shows. A leader could tell a drill or a second name by the bucket's last object.
  It would have to keep the old credentials and poll for ever, and it would still leave the second run.

The restore does not pass in silence: it calls the loss unknown, prints when the archive ends, and the core system's mark is past that end.

**Verdict:** it stands, since no design ends the bug. The marked test's own case could be ended, and that was not built.

A third look at that case found no simple rule either. A bucket is often given up because its credentials were stolen or withdrawn, and the plan that gives it up no longer has them.
Every sequencer would have to keep them for ever, outside the plan, and write to a place that may by then be somebody else's. Whoever sees the bucket come back can delete it, which ends the case.
