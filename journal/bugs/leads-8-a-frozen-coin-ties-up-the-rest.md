# leads-8: a frozen coin of 1 ties up a wallet's good coins

**Found by** a tester who followed up leads (a model).

**How it showed.** A swap of 1 and 1,024 was lost, and the keyset of the 1 was frozen. Nothing could be paid until the thaw.

**Cause.** `frozen` is no final answer, and rightly: a late copy of the swap can commit after the thaw.

**Fix.** The wallet races it with a swap of one good coin, and keeps both. If the rival clears, the first never can, and the payment chooses other
coins. If it is refused, the first is sent again. Simply dropping the swap would lose a locked token's outputs if it committed later.

**Cost.** One more fee, only then.

**Test.** `a_frozen_coin_in_an_unanswered_swap_does_not_tie_up_the_others`.
