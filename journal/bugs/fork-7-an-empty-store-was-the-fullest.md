# fork-7: an empty store was taken for the fullest

- **Found by** a tester of forks (a model), on real processes.
- **How it showed.** While two stores refilled, their source lost its disk. `recover` made the empty store the source again, and the other two
  erased 300 of the bank's 301 spends.
- **Cause.** An empty disk is complete as of position zero, and any complete replica was preferred to any that was not.
- **Fix.** Passing over empty stores would have mended the script, and not yesterday's backup in the same place. So a store's checkpoint now says
  how much its withdrawn slots lack, as value that its books count and its records do not. A damaged store estimates the same from its runs. Each
  slot goes to whoever has most. A store on a fork likewise wins against a backup from before the fork.
- **The same mistake elsewhere.** A store that had strayed *deleted* its records as soon as one peer held the slots, and after a loss with no complete
  replica every store has strayed. Now all are only withdrawn until their replacement is saved, which removed a branch.
- **What failed.** Comparing counts of records. They include repeats, and are estimates for part of a run, so a day's spends in a large bank are noise.
- **Cost.** The store's note has version 3, and older ones are read as they are. A stray store needs room for both copies. When an incomplete
  replica wins, the stated bound is all that was ever spent, which is true but loose.
- **Test.** `a_complete_store_that_has_less_reads_those_that_are_refilling`, `a_store_on_a_fork_is_preferred_to_empty_ones` and
  `a_store_that_is_refilling_keeps_what_it_had_until_it_is_whole`.
