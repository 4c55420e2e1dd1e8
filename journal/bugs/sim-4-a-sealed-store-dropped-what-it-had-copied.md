# sim-4: a sealed store dropped the records that it had copied since

**Found by** the simulator, in `4 --disaster lone-zone` at `bf881691`.

**How it showed.** A recovery read a store at position 89, and accepted a loss without the zone that had reached 100. The store then caught up with that zone, by copying what it had missed.
When it met the new generation it refilled, as if all that it held had been read. Other stores had kept those records, so nothing was lost in that run.

**Cause.** Only an entry from the log told a store that it had outgrown its seal. A skip did not.

**Fix.** So does a skip within a generation that is older than the seal's. The store then stays out until a recovery has read it again.

**Cost.** A second recovery reads such a store even if the entries that it skipped wrote nothing, unless the new history has them.

**Test.** `a_store_that_copies_what_it_missed_after_a_recovery_has_read_it_must_be_read_again`, which failed first.

**A lead.** `14 --disaster lone-zone` fails the same check at `1747c5c8`, with this fix and without. The store was down when `recover` began, so the simulated operator
probably gave it up by `--without`, and it returned before the command ended. The judge has no excuse for that. This was not confirmed, and the judge is unchanged.
