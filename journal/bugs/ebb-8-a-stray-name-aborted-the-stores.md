# ebb-8: one stray name in the bucket aborted the stores

- **Found by** a review of the design, and shown by a tester (both models), with one byte at `index/BASE/999999/999/999`.
- **How it showed.** Each store that pruned ran out of memory, again at each start.
- **Cause.** Pruning took the highest listed number for the count of an index's pages, and built all 10^12 names at once.
- **Fix.** Pages are named a batch at a time, up to the first that is missing. An index without a manifest protects pieces only if the log has the object that its name was begun after, so a stray holds up no pruning either. The log is read by its listings for the same reason. See [the rule](../names-and-bad-objects.md).
- **Tests.** `stray_pages_of_an_index_neither_crash_nor_hold_up_pruning`, and the rest of `strays.rs`. The simulator's bucket now gains strays.
