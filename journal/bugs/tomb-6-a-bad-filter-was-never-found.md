# tomb-6: a damaged filter was never reported or repaired

**Found by** a tester of the stores (a model).

**How it showed.** A bit was flipped in a run's filter. Nothing was logged, and the file stayed.

**Cause.** The scrub read only blocks and indexes. A start built a new filter in memory, and told nobody.

**Fix.** The scrub checks the filter too. A failure is logged and counted, and the run is rewritten from its own blocks, as an old release's would be.
Its slots stay complete.

**Cost.** The scrub reads the filters.

**Test.** `a_run_whose_filter_is_damaged_is_rewritten`.
