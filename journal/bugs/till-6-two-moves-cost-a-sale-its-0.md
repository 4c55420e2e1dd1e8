# till-6: after two moves of a folder, a sale that was never made gave 5

**Found by** a tester of the fixes to the wallet (a model), who lost a swap, moved the folder, ran `receive` with the bank out of reach, and moved it again.

**How it showed.** The next `receive` made the swap for the first time, and said "already received". No release has this bug.

**Cause.** Since the fix of purse-3, a copy asks whether the coins are unspent before it repeats a swap. The second copy found that question waiting, and kept its round, which was older than the copy.

**Fix.** Each copy asks anew, in a round of its own.

**Cost.** None.

**Test.** `a_token_that_was_never_cleared_is_new_after_two_moves`.
