# brink-5: a store with many threads and an archive outgrows its `memory`

**Found by** a tester of the limits, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** With 16 threads and `memory = "256 MiB"`, stores reached 291 and 297 MiB.

**Cause.** It is not proven. Writing a base adds 60 to 110 MiB for a while, and the exporter's buffers do not scale with `memory`.

**A likely fix.** Scale them, or take them from the filters' budget.

**No sure test,** since one run with 32 threads stayed at 246 MiB.
