# store-8: one bad block made a store copy most of its records again

**Found by** a tester of the stores (a model), who flipped a bit in a run of one block, on a disk that was 80% full. The store died of a full disk at every start.

**Cause.** Such a block stands for nearly all slots. The repair wrote every record of those beside the ones that the store had, and then merged the whole stack to be rid of them.

**Fix.** A repair reads the store's own sound runs beside each chunk, and writes only the rows that they lack. It does not lean on slots that a waiting checkpoint may delete. A
small import no longer counts as a second copy, so it forces no merge.

To copy only the damaged run's shelf would not do: the active shelf is most of a young store. The first try gave up the comparison when it met more damage, and the test, which
spoils two runs and finds one, filled the disk again. It now leaves out just the block that failed.

**Cost.** A repair reads the local runs of its slots once. The peer still sends all of their records, and the store does not answer for them meanwhile.

**Test.** `one_bad_block_is_mended_on_a_disk_that_is_four_fifths_full`, in `crates/roles/store/tests/cases/thrift.rs`. Its four rounds used to share one bank, whose first epoch
closed in the second round. That merge rewrites the shelf with or without damage, so each round now has a bank of its own.
