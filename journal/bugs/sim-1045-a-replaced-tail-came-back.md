# sim-1045: a recovery kept a claim that a later term had replaced

**Found by** `tallow-sim 1045` at 2c00bdf2, as Contradicted. It is fixed. No tester has tried the fix.

**How it showed.** A leader of term 3 died with claims in its log, and term 4 replaced them. The two other logs were lost. A recovery rebuilt them from the stores and was interrupted, and then those stores lost their disks.
The next recovery kept a claim of term 3, though signers knew that term 4 had committed.

**Cause.** A log's end is dead if another copy's outline has a later term that committed. The survey ignored the outline of a log whose generation had not begun, and no other outline had term 4.

**Fix.** Such an outline now counts, if any node's mark shows that the later term committed. Our first guess was to read the logs that the recovery had replaced, but those disks had been empty.

**Test.** `a_mark_ends_a_tail_that_was_replaced_before_an_interrupted_recovery`.

## Seed 726 of the same run

It was Stuck on a frozen keyset. A recovery with a loss had kept a freeze from another log, and had said so. The simulated operator looked for such changes only once two histories had committed.
It now also lifts a freeze that is left after a loss. A second model has [read that change](../changed-tests-for-0.7.md).
