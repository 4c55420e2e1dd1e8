# patron-2: after a lost reply and a freeze, a wallet said that it was restored

**Fixed.** Found by a tester (a model), in the library and the command.

**Cause.** The wallet looks for a copy by asking whether its next counter is signed, and first waits for its own swaps. It cannot wait for one that a freeze holds up, and that swap had cleared just before the freeze.

**Fix.** If a saved swap holds the signed counter, the wallet asks whether that swap's first coin is spent. If not, only a copy can have used the counter. If so, the bank answers the swap's retry in spite of the freeze, and that tells.

**Test.** `a_counter_that_a_frozen_swap_holds_shows_a_copy_only_if_that_swap_has_not_cleared`.
