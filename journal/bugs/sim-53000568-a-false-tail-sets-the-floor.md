# sim-53000568: a false tail left the bank without a leader

**Found by** the simulator, at `6da1c039`.

**How it showed.** A resumed leader wrote a term twice. Its false tail reached position 34, and the true log 32. Nobody was elected, and no alarm was raised.

**Cause.** The other voters rejoined with 34 as their floor, so could not stand. Its holder knew that it lacked commit 32, so could not either. An outline
has no hash below its head, so the others could not see that.

**Fix.** A sequencer reports its log only up to an entry that a missing mark contradicts. Later reports already lower a floor.

**Cost.** None.

**Test.** `a_tail_that_a_mark_contradicts_sets_no_floor`, in which no log holds the true entry, so all three must say so. Seeds move with the code, so the
original run cannot be repeated with the fix.
