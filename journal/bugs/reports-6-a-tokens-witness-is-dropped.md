# reports-6: a token's witness is thrown away

**Found by** a tester who reproduced others' reports (a model).

**How it showed.** Coins that came with a good signature or preimage got 1, or 4 until their locktime.

**Cause.** Signing replaced each witness.

**Fix.** If the wallet's keys do not open the coins at once, their signatures are added to the token's. Always adding them would let a payer put its
refund signature beside the payee's, and leave the receipt in doubt.

**Cost.** The wallet checks its own signatures once more.

**Test.** `the_witness_that_a_coin_carries_is_used`.
