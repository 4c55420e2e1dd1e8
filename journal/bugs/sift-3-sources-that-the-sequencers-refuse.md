# sift-3: `recover` chooses removed stores that every sequencer refuses

- **Found by** a tester of recovery's fixes (a model), on real processes.
- **How it showed.** As seal-2, but it is the sequencers that lose every file but `access`. The old stores run on their backups, become the sources, and never hear of the new generation. Each run ends with "no progress" and names no cause. Nothing is lost.
- **Cause.** A removed store could be a source, and only the stores said whom they refuse.
- **Fix.** A removed node is only ever a donor. The listed stores take its records.
- **Cost.** Payments wait for that copy.
- **Tests.** `a_removed_store_that_every_sequencer_refuses_is_no_source`, `a_removed_store_is_never_a_source`.
