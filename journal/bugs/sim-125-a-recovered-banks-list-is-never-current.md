# sim-125: a recovered bank's list of keysets was never current, so no scan ended

**Found by** seeds 125 and 165 of the simulated market. It is what the fix of [late-3](late-3-a-short-list-passes-for-current.md) cost. No release had it.

**How it showed.** After a recovery, log time stayed about 10 s behind the clocks, and an epoch lasted 6 s. A restored wallet waited for ever for a current list. With long epochs it would wait for up to a minute after each turn.

**Cause.** A signer doubted its list whenever the next epoch was due by the present time. Within the clocks' tolerance, log time gains on that only very slowly.

**Fix.** Lost history ended before the recovery. So a signer asks whether the next epoch was due when it first reported this generation. It works that out afresh, from the present time and the time that has passed since,
so that a clock which is mended later counts.

**What is left.** A signer that restarts doubts again, for as long as log time lags. By reading, such a bank still gives a spend of a keyset that never existed a 503 in place of 12001: that refusal is final, so its rule was not eased.

**Cost.** None.

**Test.** `only_an_epoch_that_was_due_before_the_recovery_makes_the_list_of_keysets_doubtful`, which fails without the fix.
