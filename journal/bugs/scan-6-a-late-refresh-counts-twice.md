# scan-6: a lost copy's refresh counts twice, or not at all

Fixed. No release had it.

- **Found by** reading the scan for siblings of [scan-5](scan-5-a-late-swap-clears-behind-the-scan.md).
- **Cause.** A scan checks the purse and then walks the counters. A lost copy's refresh that cleared between the two left both its inputs and its outputs in the balance. One
  that cleared after the walk had found its inputs, and before they were checked, left neither.
- **Fix.** A scan goes in rounds, and ends only with one that has neither dropped a coin nor found one. A further round costs a check of the purse and a walk of the unsigned counters.
- **Test.** `a_refresh_that_clears_at_any_point_of_the_scan_counts_once`.
