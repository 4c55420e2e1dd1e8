# copy-8: a token expires behind the first scan of a seed that 0.1.0 may have used

**Found by** the author of the [one rule](../paid-once.md) (a model), by reasoning, and then shown on the wallet's rig.

**How it shows.** The bank answers all but the restores of that scan, for the whole life of a token's coins. The token is for an invoice that names its outputs, and gets 4 until it expires. Its payer can take it back meanwhile.

**Cause.** A past payee may know those outputs, and only the end of the scan moves their coins. It is what is left of [stall-3](stall-3-a-token-expires-at-an-upgraded-shop.md).

**Fix.** New invoices name no outputs, and a stale token takes high counters without waiting for the scan. An invoice of 0.3.0 or earlier is collected on its own outputs at once, and its coins are then moved.

**Cost.** A second fee for such an invoice. A past payee who knows those outputs and is watching can win the race for the coins. We had refused that trade, since the payer could take the token back. But only a payee of 0.1.0 who
polls the bank at that moment can do it, and waiting only put off the same race until the scan had ended.

**Test.** `a_token_for_an_earlier_releases_invoice_does_not_expire_behind_the_first_scan`, `a_token_for_an_invoice_does_not_expire_behind_a_scan`.
