# sale-5: a stale token was taken before the scan could refuse it

**Found by** a tester of [marks](../marks.md) (a model). Marks made it.

**How it showed.** A backup's scan was slow. A second token for a paid invoice had less than half its life left, and was taken beside the scan.

**Cause.** Stale tokens do not wait for a scan, lest they expire. But only the scan can show that a lost copy was paid.

**Fix.** A token that pays an invoice on other outputs always waits. It is its payer's meanwhile, and `tallow wallet` takes it back before it expires.

**Cost.** Such a token from a stock wallet can expire behind a scan that outlasts it, unless its payer takes it back. The shop is told 4 throughout.

**Test.** `a_shop_collects_while_its_scan_is_not_answered_once_the_coins_are_stale`.

**Replaced.** That cost was [copy-4](copy-4-a-token-expires-behind-a-scan.md). Now the token is swapped, and only its verdict waits.
