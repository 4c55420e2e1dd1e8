# vault-8: a removed sequencer's rejection counted against its successor

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** Two machines had been replaced and taken back, under the same names. After two disks were lost, `recover` quit at once with "your certificate was refused".
- **Cause.** An empty sequencer shows the bank's first view, so `recover` also dialled the founders' ids, and reached their successors. The transport kept those rejections by name, and two looked like a majority.
- **Fix.** It keeps them by id.
- **Cost.** None.
- **Test.** `a_rejection_counts_only_against_the_node_that_was_dialled`. It pins the key, and cannot be built against the old one. The tester's script is what failed before.
