# stitch-4: a payout is refiled for unspent coins

**Found by** a tester of recovery (a model), on real processes.

**Steps.** In a bank of three ranges, copy the disks and melt 32 coins of 64. Erase the sequencers, put back the first and last ranges in every zone, and run `recover --accept-loss 4096 --last-payout 0`.
Repeat the melts. Melt each coin whose retry got 20006 for a new quote.

**How it showed.** There were 36 payouts for 32 coins, in the feed and the doubtful list.

**Cause.** The fix of relic-21 caused it. If only a melt's output in the books was left, its payout was [filed again](../tabs.md), and nothing spent its coins.
Before that fix, the same steps gave 25 payouts and none twice, so customers bore the loss.

**Fix.** Only a melt files a payout, and [its coins are spent](../torn-spends.md) by then or by the same claim. In a recovered bank, a quote without a tab is `UNPAID`.

**Cost.** If an input and the output are left, and no tab, the quote is `UNPAID` until its melt is sent again, and other coins can pay it first. That was so already if only an input was left.
A question about a quote names no coins, so it cannot tell this case from the other.

**Tests.** `a_melt_whose_payout_is_lost_is_filed_once_by_its_retry`, which no longer allows 20006, and `whatever_is_lost_of_a_melt_its_retry_brings_back_its_coins_its_change_and_one_payout`.
