# rescue-4: after a recovery and 512 elections, no store could read the log again

- **Found by** a tester of the new recovery (a model), on real processes. It came with the fix of operator-6.
- **How it showed.** Each store lacked a run, and the log was whole. They never mended, and `recover` failed with "no progress".
- **Cause.** A store checked each entry against its outline, which does not cover a generation whose terms it has forgotten.
- **Fix.** It checks only the entries whose terms it remembers. The hash of the last entry still covers all of them.
- **Cost.** None.
- **Test.** `it_reads_through_a_generation_whose_terms_the_outline_has_forgotten`.
