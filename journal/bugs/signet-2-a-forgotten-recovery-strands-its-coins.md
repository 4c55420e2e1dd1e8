# signet-2: a restore that forgets a recovery strands that recovery's coins

**Found by** a tester of the fix of [basket-1](basket-1-after-bank-accepts-loss-shops-words.md) (a model). That fix caused it, and no release has it. It is **open**.

**Steps.** Back up every disk and the operator's folder. Accept a loss twice, and issue a coin. Put all the backups back, and accept a loss that covers the coin.
Its swap gets 12001. After only one forgotten loss, or before that fix, it clears.

**Cause.** Each loss opens a keyset, which only the views after it list. A recovery from an older view opens the first of them again, but no later one.
By reading, it misses the first too if it runs in a later epoch.

| Option | Verdict |
|---|---|
| Undo basket-1's fix. | That bug needs one loss. This one needs two, and that `admin/`, the archive and every node forget the first. |
| List a few retired keysets for each epoch since the backup, in case a recovery opened them. | Not tried. A keyset's number depends on all the recoveries before it, so that must change first. |

**Test.** `a_restore_from_before_other_losses_honours_the_coins_issued_since`, marked as expected to fail.
