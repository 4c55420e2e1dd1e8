# spool-1, spool-2: a retry erases the rest of a tail, or gets its change twice

**Found by** a tester (a model) of the fix of trace-1, which had made the first worse and left the second.

**spool-1.** A returning leader's tail held two committed swaps. The first had since been retried. `recover` erased the second, which had
been answered, and stated no new loss. A log is cut before its first dropped claim, and a retried claim had come to count as one. The
next plan saw only the cut log, found nothing that the lead lacked, and let the log go on without pooling. Now a log goes on only if
it holds every claim that was kept.

**spool-2.** A second run kept whole every claim up to the last that an interrupted run had pooled, even a melt whose retry had got its
change on other blanks. Now a melt whose change is allotted counts as begun only if its own filing is on record.

**What is left.** If the interruption comes when a melt's input and allotment are saved and neither filing is, the melt passes for a
retry, and its filing and the records of its change are not pooled. After an interruption, a retried swap can still record the name
of its first copy's sale. Both would need the sources to save which claims they were to take whole.

**Tests.** `a_claim_that_is_kept_after_a_dropped_one_is_pooled` and
`a_second_run_gives_a_melt_its_change_only_if_the_first_had_begun_to_pool_that_melt`.
