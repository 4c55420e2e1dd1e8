# desk-6: an upgraded bank with its data among the bundles could not refill a lost disk

- **Found by** two testers of the operator's tools (models), on real processes. The fix of operator-5 caused it.
- **How it showed.** An emptied sequencer and store exited at every start, and their advice led to `bundles`, which refuses in such a bank.
- **Cause.** A node refuses to begin its data where a copy of the bundles would erase it. Nothing on an empty disk tells a lost one from a new bank's.
- **A first answer** kept the refusal, and named a link to a folder outside as the remedy. But the other two zones of such a bank keep their data in the same place, so to leave one down protected nothing.
- **Fix.** The disk cannot tell an old bank from a new one, but the bundle can. Those of this release say `guards_data`, and only they refuse. A bank with its data there gets no new bundles, so its nodes refill as they did in 0.3.0.
  They warn and report it, so the commands that end in a copy still refuse. `format` refuses whatever the bundle says.
- **Cost.** One more field in `node.json`.
- **Test.** `an_upgraded_bank_refills_a_lost_disk_among_its_bundles`. `a_machine_refuses_to_begin_its_data_among_its_bundles` still holds new bundles to the refusal.
