# disks-4: two bad blocks made a store rewrite all that lay between them

**Found by** a tester of the stores (a model), who flipped two bits in a retired keyset's run, on a disk that was 80% full.

**How it showed.** The store mended both blocks, and then died of a full disk at every start.

**Cause.** Each repair leaves a small run. The fix of [store-5](store-5-a-copy-multiplies-files.md) joins small runs that lie side by side, and did not ask what lay between
them. The joined run lay on top of the sound records, and a closed shelf must have a depth of one, so all of those were merged again.

**Fix.** Runs are joined only across slots where their shelf has nothing else, so a join deepens no stack. That counts parts which are damaged or being merged too. The
planner is otherwise not shown those, and a third bad block would have hidden the old run from it.

To join only runs that touch would be simpler. But a piece of a copy leaves no run on a shelf for which it has no record, so sparse shelves would keep their many files.

**Cost.** Each repaired block of a closed shelf stays a small file of its own.

**Test.** `two_bad_blocks_of_a_closed_epoch_table_cost_no_rewrite_of_what_lies_between`, in `crates/storage/runs/tests/engine/damage.rs`. Without the fix, mending a run of 1.4 MB wrote 2.9 MB.
