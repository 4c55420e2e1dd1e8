# sim-1774: `recover` did not list the freeze that a new keyset inherits

- **Found by** the simulator, in CI's plain seeds. The fix of basket-1 (20c748e4) caused it.
- **How it showed.** Epoch 1 was frozen, the bank was recovered with an unknown loss, and epoch 1 was unfrozen. Swaps still got "the keyset is frozen".
- **Cause.** A loss replaces the active keyset, and the new one inherits its freeze. That is right, or a recovery would restart a bank that was stopped after a theft.
  But the report took its list of freezes from the plan, which lacks the new keysets, so it named only epoch 1.
  The simulator's operator missed the freeze too. It looked for one only once history had forked, and here nothing was in fact lost.
- **The first fix.** The final report lists the freezes in the new leader's view. The simulator's operator also ended inherited freezes without a fork, which could hide one that nobody had ordered.
- **Fix.** A loss [opens no keyset](../no-new-keyset-at-a-loss.md) any more. The simulator's operator is as it was before.
- **Tests.** `payments_clear_once_the_freezes_that_recover_lists_are_ended`, and seed 1774.
