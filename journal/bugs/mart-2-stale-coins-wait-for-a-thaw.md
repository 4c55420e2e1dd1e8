# mart-2: stale coins waited for a thaw that they did not need

**Found by** a tester of the wallet (a model). The fix of wallet-1 left it, and 0.3.0 passes the script.

**How it showed.** A payment was saved with outputs of a frozen keyset, which the operator then replaced. Its coins fell due. `balance` tried the swap once, that request was lost, and it gave 0. The coins expired.

**Cause.** The swap counted as waiting for a thaw, though the bank would have refused it at once. And any payment that waited so was allowed to, however old its coins.

**Fix.** Frozen outputs hold a swap up only while their keyset is active. A deal that does wait makes `balance` give 4 once its coins are stale. The same mistake let a frozen `settle` pass its token's deadline, and that gives 4 too.

**Cost.** None.

**Test.** `a_payment_waits_for_a_thaw_only_if_it_needs_one_and_its_coins_are_fresh`, `a_frozen_take_back_can_wait_only_until_its_deadline`.
