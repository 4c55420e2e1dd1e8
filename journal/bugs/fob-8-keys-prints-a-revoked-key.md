# fob-8: `keys` printed a revoked key again after `gateways`

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** After `rotate seed` and `revoke`, settle a collected payment, so that `keys` prints the bank's new key. After `gateways` it printed the revoked one.

**Cause.** The fix of [trail-21](trail-21-after-restore-lost-revoke-and-seed.md) makes `gateways` forget the new key, so that the wallet can learn another.

**Fix.** The wallet notes the key that it forgets, and `keys` prints that until a receipt gives another. Receipts are checked as before.

**Not covered.** A wallet that has had no receipt since the revocation prints the old key, as the manual says.

**Test.** `evidence_that_is_asked_for_after_a_revocation_has_the_new_key`.
