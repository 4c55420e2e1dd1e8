# tinker-2: a file that was put back, and noticed, still burnt what it received after a loss

**Fixed.** Found by a tester (a model), in the fix of [ebb-10](ebb-10-a-restored-wallet-burnt-its-takings.md), before any release had it.

**Cause.** A wallet went to the generation's floor only if it was scanning when it heard of the generation. A file that is put back hears of that first, and finds out one step later that it is a copy.
Its lost copy had left no signed counter behind the hole, since its withdrawal was saved before the recovery.

**Fix.** The keyset remembers that floor, and any later scan sends the wallet there.

**Cost.** So does a `rescan` of a wallet that is no copy. Other wallets then miss its new coins until the next keyset.

**Test.** `a_snapshot_that_is_noticed_only_after_it_has_heard_of_the_loss_goes_to_the_floor`.
