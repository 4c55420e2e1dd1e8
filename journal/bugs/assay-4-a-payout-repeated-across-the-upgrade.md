# assay-4: a payout of 0.5.0 was called spent after the upgrade

**Found by** a tester of the upgrade (a model). No release has it.

**How it showed.** A customer who repeated a payout that 0.5.0's teller had made got `token_spent`, and so no refund.

**Cause.** The teller stores nothing, and derives a melt's quote from the token. The fix of theft-2 changed that derivation, so the repeat was another spend.

**Fix.** If the bank says that the token is spent, the teller sends the melt under the older quote too. A spent token can only be a retry there, so no new payout gets that weaker quote.

**Cost.** A second request for each spent token.

**Test.** `a_payout_of_release_0_5_0_can_be_repeated_and_refunded`, which fails without the fix.
