# stall-7: `balance` gave 0 while a stale token waited for a thaw

**Found by** a tester of the wallet (a model). The fix of mart-2 left it.

**How it showed.** A stale token was saved during a freeze of the active keyset. `balance` gave 0, and the token expired within the manual's year.

**Cause.** Only the wallet's own coins were checked for age.

**Fix.** A blocked token's coins are too.

**Cost.** `balance` gives 4 until the thaw, or until the token expires.

**Test.** `a_frozen_sale_can_wait_only_while_its_coins_are_fresh`.
