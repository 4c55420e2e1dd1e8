# tinker-1: a restored wallet no longer noticed what its original received

**Fixed.** Found by a tester (a model), in the fix of [ebb-10](ebb-10-a-restored-wallet-burnt-its-takings.md), before any release had it.

**How it showed.** At a bank that had once been recovered, a restored wallet's balance stayed short of what its original had received since.

**Cause.** Two copies notice each other because they want the same next counter. The restored one had gone to the generation's floor, and the original had not.

**Fix.** `balance` and `renew` also ask about the next counter below the floor, and a walk that finds coins there moves that counter on.

**What is left.** The two copies' swaps no longer collide, so a payment alone does not notice. And an original that has passed over lost outputs is not on that counter. Its coins are found by `rescan`, or when the keyset retires.

**Test.** `a_restored_wallet_on_the_floor_notices_each_time_that_its_original_has_earned`.
