# signet-2: a restore that forgets a recovery strands that recovery's coins

**Found by** a tester of the fix of [basket-1](basket-1-after-bank-accepts-loss-shops-words.md) (a model). That fix caused it, and no release has it. It is the same bug as [darn-1](darn-1-a-restore-strands-the-keysets-of-forgotten-recoveries.md), which has the fix.

**Steps.** Back up every disk and the operator's folder. Accept a loss twice, and issue a coin. Put all the backups back, and accept a loss that covers the coin.
Its swap gets 12001. After only one forgotten loss, or before that fix, it clears.

**Cause.** Each loss opens a keyset, which only the views after it list. A recovery from an older view opens the first of them again, but no later one.
By reading, it misses the first too if it runs in a later epoch.

**Test.** `a_restore_from_before_other_losses_honours_the_coins_issued_since`.
