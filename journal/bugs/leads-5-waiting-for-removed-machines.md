# leads-5: empty disks made `status` and `recover` look for removed machines

- **Found by** a tester who followed up leads (a model), on real processes.
- **How it showed.** Every first machine had been replaced, and then the disks were emptied. `status` listed only the removed nodes, and `recover` waited for them.
- **Cause.** An empty sequencer has the bank's first view. Both commands took their nodes from it.
- **Fix.** A recovery [amends the members](../changes-in-a-lost-history.md) from the roster, and picks its voters from those. Without a leader, `status` lists
  every node that it asks.
- **Cost.** A recovery's entry has a new part. Without a leader, `status` may also list removed nodes, as down.
- **Test.** `a_copy_from_before_the_machines_were_replaced_goes_on_with_the_new_ones`.
