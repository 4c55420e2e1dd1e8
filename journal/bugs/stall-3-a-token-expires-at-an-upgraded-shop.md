# stall-3: a token expired behind the `rescan` of a shop of 0.1.0

**Found by** a tester of the wallet (a model).

**How it showed.** A folder that had been upgraded long before ran `rescan`, whose restores were lost. A token for an ordinary invoice got 4 until it expired.

**Cause.** Such a seed waited for every scan before it used an invoice's own outputs, in case a past payee knew them.

**Fix.** That of [stall-1](stall-1-an-upgraded-shop-sells-on-random-outputs.md): a stale token waits only for the first scan, which is [copy-8](copy-8-a-token-expires-behind-the-first-scan.md).

**Cost.** The same.

**Test.** `a_token_for_an_earlier_releases_invoice_does_not_expire_behind_the_first_scan`, and `a_token_for_an_invoice_does_not_expire_behind_a_scan` for a rescan.
