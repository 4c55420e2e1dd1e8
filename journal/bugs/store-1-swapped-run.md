# store-1: a run of another replica passed every check

**Found by** a tester of the stores (a model), who put zone b's `0000000002.run` in the place of zone a's.

**How it showed.** No alarm. A spent coin was `UNSPENT` in zone a, and cleared a second time there.

**Cause.** A block's checksum covers its run's number, and every store counted from zero. The manifest has the checksum of the index, but two
small runs with the same lowest key have the same index. The filter's checksum did differ. That was taken for a damaged filter, and a new one
was built from the wrong blocks.

**Fix.** There are two parts, since runs are already on disk.

- *New runs.* Each start moves the next number on by a random amount, above 2^32. A foreign file then has another name, and under ours every
  block fails its checksum. No format changes, and a look-up does no more work.
- *Old runs* are those below 2^32. Every read of a block passes `Run::vouch`, which compares the file with the manifest once after each start.
  The filter depends on every key, so one with the right checksum is proof. Failing that, the blocks must have the manifest's count of rows and
  rebuild that very filter. Tombstones have no filter, so they have only the count. The scrub repeats the comparison.

The first proposal was to check in `load_filter` and the scrub alone. That leaves a hole: a run of a retired epoch answers look-ups before its
filter is loaded, and for ever if memory is short. Checking all old runs at the start would have closed it, but would read 4% of a store's disk
before its first answer. So the check is at the one door to the blocks, and a look-up that meets an unchecked run goes to a disk thread.

**What it does not catch.**

- In an old run of tombstones: a foreign file with the same index and the same count, or with a bad block, which spoils the count. Calling the
  whole run damaged for one bad block would turn three flipped bits in three zones into lost tombstones.
- In an old run: a foreign block spliced into our own file, or a file overwritten under a running store, until the scrub comes round to it.
- Two processes resumed from one memory image number their runs alike. Their files are told apart only when the filter is loaded.

Merges replace old runs with new ones, and the daily comparison of digests is behind all of these.

**Cost.** After each start, the first read of an old run whose filter is not in memory reads that filter, about 4% of the run. For old tombstones it
reads the whole run. An old run with both a bad filter and a bad block is now copied whole. Payments on a new bank pay one comparison a block.

**Tests.** `crates/storage/runs/src/engine/foreign_files.rs`, and `no_two_stores_or_lives_number_their_runs_alike` in the store's cases.
