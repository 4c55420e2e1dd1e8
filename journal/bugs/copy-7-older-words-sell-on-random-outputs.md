# copy-7: a backup is paid again after older words sold beside their scan

**Found by** the author of the [one rule](../paid-once.md) (a model), by reasoning, and then shown on the wallet's rig.

**How it shows.** Words of 0.1.0 or of another wallet are restored. During their slow scan, two stale tokens pay recalled invoices that name no outputs. A backup then gives 0 for a second token.

**Cause.** Until that scan ends, a past payee may know any low counter, so the sales take random outputs. Their second swap merges them, and leaves no row for the backup to find. It is what is left of [stall-1](stall-1-an-upgraded-shop-sells-on-random-outputs.md).

**Fix.** The bank [records each sale](../recorded-sales.md), whatever its outputs are. Counters would have let that payee take the money, and waiting would have let it expire.

**Test.** `a_sale_that_older_words_made_beside_their_first_scan_is_known_to_every_copy`.
