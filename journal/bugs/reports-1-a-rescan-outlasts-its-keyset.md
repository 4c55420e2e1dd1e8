# reports-1: a scan that an outage stopped never ends

**Found by** a tester who reproduced others' reports (a model).

**How it showed.** As wallet-12, with `rescan` and two paused sequencers.

**Cause.** That of [wallet-12](wallet-12-a-scan-outlasts-its-keyset.md).

**Fix.** The same.

**Cost.** None.

**Test.** `a_scan_passes_over_a_keyset_that_is_archived_while_it_asks`.
