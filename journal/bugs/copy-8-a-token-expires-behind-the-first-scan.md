# copy-8: a token expires behind the first scan of a seed that 0.1.0 may have used (open)

**Found by** the author of the [one rule](../paid-once.md) (a model), by reasoning, and then shown on the wallet's rig.

**How it shows.** The bank answers all but the restores of that scan, for the whole life of a token's coins. The token is for an invoice that names its outputs, and gets 4 until it expires. Its payer can take it back meanwhile.

**Cause.** A past payee may know those outputs, and only the end of the scan moves their coins. It is what is left of [stall-3](stall-3-a-token-expires-at-an-upgraded-shop.md).

**It is open.** On its own outputs the money could be stolen after the payer has lost it, and on others a copy would sell the invoice again. Left to try: collect on its own outputs, swap those coins to random ones at once, and give 0 only if that clears.

**Test.** Expected to fail: `a_token_does_not_expire_behind_the_first_scan_of_older_words`.
