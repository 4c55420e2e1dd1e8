# purse-4: evidence from 0.3.0 at a bank with a fee is misread

**Found by** a tester of the fixes to the wallet (a model).

**How it showed.** `verify` said "a spend that no invoice names" of coins that the payee's or the payer's key had signed for.

**Cause.** The fix of wallet-5 took a fee that was not shown for none. The plan was to have such files written again, which a third party cannot do.

**Fix.** A fee that is not shown is taken to be at most 64 for each coin. Beyond that `verify` gives no finding, and status 1. No rule is exact, since
a forger can leave the keyset out too.

**Cost.** Receipts of twins that a bank of 0.3.0 gave can overstate a payment by 64 for each coin.

**Test.** `evidence_proves_a_high_fee_and_is_believed_of_a_low_one`.
