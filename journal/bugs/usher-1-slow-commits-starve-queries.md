# usher-1: with a slow bucket, status queries were never answered

**Found by** a tester (a model) of the fix for [famine-2](famine-2-held-commits-keep-retries-out.md), which caused it. No release had it.

**How it showed.** At `at_risk = 0`, with writes to the bucket of 2.5 s, payments cleared and `/ready` said 200. Status queries and restores got no answer at all.

**Cause.** A signer handed back whatever had waited 3.5 s for the leader. A claim commits all the same, and is then found as a retry. A query begins again, and needed longer than that each time.

**Fix.** The signer's clock is gone from this rule. It hands work back only while the leader says that it commits nothing, and even then it keeps queries.

**Test.** `spends_that_wait_for_held_commits_are_given_back_and_queries_are_kept`.
