# store-7: the scrub never returns to old files

**Found by** a tester of the stores (a model).

**How it shows.** While payments spent coins of twelve keysets, a flipped bit in an old run went unnoticed for four minutes in a store of 187 KiB. It
was found once they stopped.

**Cause.** The scrub takes one part of one run a second, however small, in order of number. A checkpoint writes a run for each shelf every ten
seconds, so with over ten the cursor follows the newest for ever.

**It is open.** No fix has been tried.

**Test.** `the_scrub_reaches_old_runs_however_many_keysets_are_in_use`, in `crates/runs/tests/engine/scrubbing.rs`, is marked as expected to fail. It
drives the engine, and first checks that three keysets leave the scrub time.
