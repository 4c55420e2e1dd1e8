# note-3: `settle` said "taken" of a token that its payer had received

**Found by** a tester of the wallet's fixes (a model), on real processes. Release 0.3.0 has it too.

**How it showed.** A payer gave its own token to `receive`, and did not settle until the keyset was archived.

**Cause.** `receive` only began the settling, which knew the wallet's own spend by receipts. An archived keyset has none.

**Fix.** The payment closes as "back" in the step in which its token clears, or as "untraced" if that swap is unproven. Its coins are now matched by keyset too, so that twins of them cannot close it.

**What is left.** By reading, a payment that was already being settled when `receive` ran still goes by receipts.

**Cost.** None. It saves a status query.

**Test.** `a_token_that_its_payer_received_is_back_even_once_it_has_no_receipts`. The first test went with the old wallet, and the bug came back as [trail-1](trail-1-own-token-called-taken.md).
