# store-5: a copy takes sixteen times the files of its source

**Found by** a tester of the stores (a model).

**How it shows.** With 140 live keysets and a limit of 4,096 open files, a new store died at every start. With a higher limit it had 4,493 runs, where
its peers had 284.

**Cause.** A copy goes in 16 pieces, and each writes a file for each shelf. Merges join only runs that cover the same slots, and every run keeps its
file open.

**It is open.** No fix has been tried.

**Test.** `a_store_that_has_copied_a_small_bank_has_about_as_many_files_as_its_source`, in `crates/store/tests/cases/thrift.rs`, is marked as expected
to fail. It counts the files on simulated disks, which have no such limit: 48 against 4.
