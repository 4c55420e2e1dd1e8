# ferry-5: replayed creates vouch for a paused leader

**Open.** Release 0.7.0 has it too.

**Found by** [the model of the archive's log](../../experiments/append/README.md). A tester, a model, then showed it on real processes.

**How it showed.** A restore closed the log, and its stores pruned past the closing object. A proxy then landed stale copies of the old leader's last creates, as a resumed image or a very late request would.
The old region answered 200 for a coin that was spent at the restored bank. The proxy also slowed its listings, and the new stores were stopped. In one run each, 0.7.0 fell with one such object. The present code refused with one, and fell with eight.

**Cause.** Pruning frees names, so a writer learns that its next name was never taken by finding earlier objects still there: the one before, and the one eight back. An object that was created again has the same bytes, so it cannot be told from one that was never pruned.

**No fix has been built.** These are the options so far.

| Option | Verdict |
|---|---|
| List the log's end after every create | It is exact, and adds several round trips to each payment at `at_risk = 0`. |
| Never prune a closing object | [It stops an old region](../at-risk-zero.md#why-two-round-trips) whose next name is that one, as here, but not a resumed image's other cases. It is the one to try first. |
| Compare the object's version or date in the bucket | The fence would rest on what each kind of bucket keeps. Not tried. |

**Test.** `creates_that_land_again_after_a_pruning_vouch_for_no_paused_writer`, which is expected to fail.
