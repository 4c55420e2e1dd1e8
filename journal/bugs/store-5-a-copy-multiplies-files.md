# store-5: a copy took 16 times the files of its source

**Found by** a tester of the stores (a model), who replaced a store of 140 keysets under a limit of 4,096 open files. The new one died at every start.

**Cause.** Each of a copy's 16 pieces writes a run for each shelf. Merges joined only runs that lie on top of each other, so these stayed, and each keeps a file open.

**Fix.** When nothing else is due on a shelf, small runs that lie side by side are joined, up to an eighth of the size at which runs are cut. That also mends a store that has
such files already. Fewer pieces for a small store would have been less work, but not for a large one with many keysets. A join never spans slots that are not held, or the
new run would be split and joined for ever.

**Cost.** Shelves under 64 MiB are rewritten a few times during a copy. Pieces can arrive faster than they are joined, so a copy still needs more files than its source for a while.

**Test.** `a_store_that_has_copied_a_small_bank_has_about_as_many_files_as_its_source`, in `crates/store/tests/cases/thrift.rs`.
