# desk-6: an upgraded bank with its data among the bundles could not refill a lost disk

- **Found by** two testers of the operator's tools (models), on real processes. The fix of operator-5 caused it.
- **How it showed.** An emptied sequencer and store exited at every start, and their advice led to `bundles`, which refuses in such a bank.
- **Cause.** A node refuses to begin its data where a copy of the bundles would erase it. Nothing on an empty disk tells a lost one from a new bank's.
- **Fix.** The refusal stays, since that copy is one way to lose the disk, and would lose it again. It now names the remedy that needs no bundles and no other machine: a link to a folder outside.
  The manual no longer says only that such a bank runs as usual.
- **Cost.** Unlike 0.3.0, such a node needs that one step.
- **Test.** `a_machine_refuses_to_begin_its_data_among_its_bundles` takes the step.
