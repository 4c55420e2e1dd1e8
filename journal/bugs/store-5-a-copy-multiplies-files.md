# store-5: a copy took 16 times the files of its source

**Found by** a tester of the stores (a model), who replaced a store of 140 keysets under a limit of 4,096 open files. The new one died at every start.

**Cause.** Each of a copy's 16 pieces writes a run for each shelf. Merges joined only runs that lie on top of each other, so these stayed, and each keeps a file open.

**Fix.** A piece now brings at least about 1 MiB for each shelf, so a small store is copied in one. And when nothing else is due on a shelf, small runs that lie side by side are
joined, up to an eighth of the size at which runs are cut. That mends a store that has such files already, and the small shelves of a large one. A join never spans slots that
are not held, or the new run would be split and joined for ever.

The joins alone passed the scripted case, and failed on real processes: the pieces of a small bank arrive far faster than merges of low priority, and the store still died, at 3,477 files.

**Cost.** A restart during the copy of a small store loses more of it. Shelves under 64 MiB may be rewritten a few times during a copy.

**Test.** `a_store_that_has_copied_a_small_bank_has_about_as_many_files_as_its_source`, in `crates/roles/store/tests/cases/thrift.rs`, and `runs_that_lie_side_by_side_are_joined`, in the engine's.
