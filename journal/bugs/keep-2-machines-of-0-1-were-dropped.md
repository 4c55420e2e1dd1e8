# keep-2: a recovery dropped the machines that 0.1.0 had added

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** Two machines were replaced under 0.1.0, and after the upgrade only an earlier backup was left. `recover` refused on every run for lack of two sequencers, and named none.
- **Cause.** A view of 0.1.0 has no last id, so every id up to 100,000 counted as spent. The new machines were left out, and their predecessors were struck off all the same.
- **Fix.** In such a view, an id above those of its members is free. The same rule says which removed stores are missed.
- **Cost.** None.
- **Test.** `machines_that_release_0_1_added_are_kept`.
