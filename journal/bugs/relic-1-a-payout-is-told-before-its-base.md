# relic-1, kb-2: the core system is answered from an incomplete archive

**Found by** a tester of recovery (a model).

**How it showed.** A melt fell into a gap of the archive. Its payout was read and paid, the region was lost before the next base, and the coin was melted again.

**Cause.** The leader asked only how far the archived log reached. [That was a choice](../archive.md#choices), and a wrong one.

**Fix.** It also asks that the archive be complete.

**Cost.** After a gap or a restore the core system, and so mints, wait for the bases. That takes a large bank hours.

**Test.** `the_core_system_waits_while_the_archive_lacks_older_records`.
