# copy-8: a token expires behind the first scan of a seed that 0.1.0 may have used (partly open)

**Found by** the author of the [one rule](../paid-once.md) (a model), by reasoning, and then shown on the wallet's rig.

**How it shows.** The bank answers all but the restores of that scan, for the whole life of a token's coins. The token is for an invoice that names its outputs, and gets 4 until it expires. Its payer can take it back meanwhile.

**Cause.** A past payee may know those outputs, and only the end of the scan moves their coins. It is what is left of [stall-3](stall-3-a-token-expires-at-an-upgraded-shop.md).

**Fix.** The bank now records each sale, so other outputs let no copy sell the invoice again. A stale token takes random ones during that scan.

**What stays open.** An invoice of 0.3.0 or earlier. That release may have been paid for it with no record, and then only the invoice's own outputs make the bank refuse a second token. To collect on those and
swap again at once was weighed: a past payee could win that race, so the payer would lose money that today it can take back.

**Cost.** A second swap and its fee, before which the words do not restore those coins.

**Tests.** `a_token_does_not_expire_behind_the_first_scan_of_older_words`, which failed first, and `a_stale_token_beside_the_first_scan_pays_its_invoice_once_and_not_on_its_outputs`.
Expected to fail: `a_token_for_an_earlier_releases_invoice_does_not_expire_behind_the_first_scan`.
