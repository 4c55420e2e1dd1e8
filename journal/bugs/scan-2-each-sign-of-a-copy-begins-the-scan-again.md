# scan-2: a restored shop sells nothing while payers show it the sales that it lost

**Found by** reading the scan, after the largest shop of a trial of the merchant server took no payment for two minutes once a backup was restored. It was never released.

**Cause.** Swaps wait for the walk of the active keyset, and a walk waits until the purse is checked. Each token that the lost wallet had taken put the whole purse in doubt again.

**Fix.** A sign of a copy that comes during a scan asks for one more scan after it. Swaps get their counters in between.

**Not changed.** A shop still sells nothing until it has walked the counters that it used since its backup, 1,000 for each round trip. A sale uses about five.

**Test.** `a_restored_shop_sells_while_payers_keep_showing_it_the_sales_that_it_lost`.
