# salvage-3: a filter that was built again hid the records that a recovery put back in use

- **Found by** reading the code, while [fork-known-4](fork-known-4-a-changed-record-with-a-good-checksum.md) was narrowed. It was reproduced on the engine alone.
- **How it showed.** A run had a few slots withdrawn, and its filter was damaged on the disk. After a restart those slots were reinstated, as a recovery does for an orphan. Their spent coins were absent.
- **Cause.** A damaged filter was built again from the live slots only, and reinstated slots share their run's filter.
- **Fix.** It is built from every block that can be read.
- **Wrong guess.** The first test withdrew half of the slots, and passed. A run that is an eighth dead is written again, so the old one had no filter left.
- **Cost.** Such a rebuild reads the dead part of the run too.
- **Test.** `a_filter_that_is_built_again_passes_the_records_that_are_withdrawn`.
