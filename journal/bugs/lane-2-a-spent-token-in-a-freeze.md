# lane-2: in a freeze, a spent token got 4 and no evidence

**Found by** a tester of the fixes to the wallet (a model). The fix of [shop-2](shop-2-frozen-forgeries-are-kept.md) made it.

**How it showed.** A backup gave 4, not 5, for the token that had paid its invoice, and a token that was taken back gave no evidence.

**Cause.** Frozen coins were turned away before anybody asked about them, though the bank answers for spent ones.

**Fix.** Such a token is asked about like any other. Only if it is unspent does its deal close, with status 4, and it can be given again.

**Cost.** One status request and one file for each such token.

**Test.** `a_frozen_token_that_is_spent_gets_its_answer`.
