# bursar-5: the teller calls a good token invalid if `revoke` lands during its payout

**Found by** a tester of the merchant server (a model), on real processes of 0.7.0.

**How it showed.** The payout got 400 `invalid_token` with the bank's code 90004. The same request then succeeded.

**Cause.** The teller adds blinding factors by the list of keysets that it fetched first, and took every refusal of the melt as final.

**Fix.** On 90004 it lists the keysets again. If other keysets are revoked by then, it answers 503. The report proposed a 503 whenever a coin that was sent bare has a factor. That would never end for a token that mixes a revoked coin without a factor and a live coin with one.

**Cost.** One more request on that refusal.

**Test.** `a_revocation_during_a_payout_does_not_make_its_token_invalid`.
