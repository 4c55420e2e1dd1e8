# trail-21, kc-17: a wallet that had met a lost revocation's key could settle nothing

**Found by** a tester of old leads (a model).

**How it showed.** A restore lost a `revoke` and its seed, and the operator revoked again. A wallet that had met the first key then rejected every receipt.
Only a restore from its words helped, which loses its history, and nothing said so.

**Cause.** The wallet kept the latest successor for ever.

**It cannot follow by itself.** The bank's second successor and one that a thief makes are both signed by the same stolen key.

**Fix.** `gateways`, by which the owner of a wallet or a merchant's server says whom to trust, forgets the successor. The next receipt gives the new one.
The doubt about a receipt names that command. We did not use `rescan`, which people run for other reasons.

**Cost.** After any `gateways`, the wallet is like a new one: it believes the first key until it meets a receipt with a successor.

**Test.** `a_wallet_can_settle_after_the_bank_has_lost_a_receipt_key_and_made_another`.
