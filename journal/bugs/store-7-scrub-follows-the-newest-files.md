# store-7: the scrub never returned to old files

**Found by** a tester of the stores (a model), who spent coins of twelve keysets and flipped a bit in the oldest run. There was no alarm while payments went on.

**Cause.** A step took one part, however small, and a round ended only when no higher number was left. Each checkpoint wrote more runs than ten steps took.

**Fix.** A round covers the runs that existed when it began. A step takes up to 64 small parts within its 8 MiB. The first makes every round end, and the second makes it short.

**Cost.** Up to 8 MiB a second is now read from a store of small files too, as the manual always said. A tiny store is read whole every second.

**Test.** `the_scrub_reaches_old_runs_however_many_keysets_are_in_use`, in `crates/storage/runs/tests/engine/scrubbing.rs`.
