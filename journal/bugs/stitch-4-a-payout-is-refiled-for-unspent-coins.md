# stitch-4: a payout is refiled for unspent coins

**Found by** a tester of recovery (a model), on real processes. It is **open**.

**Steps.** In a bank of three ranges, copy the disks and melt 32 coins of 64. Erase the sequencers, put back the first and last ranges in every zone, and run `recover --accept-loss 4096 --last-payout 0`.
Repeat the melts. Melt each coin whose retry got 20006 for a new quote.

**How it showed.** There were 36 payouts for 32 coins, in the feed and the doubtful list.

**Cause, by reading.** The fix of relic-21 caused it. If only a melt's output in the books is left, its payout is [filed again](../tabs.md), and nothing spends its coins.
Before that fix, the same steps gave 25 payouts and none twice, so customers bore the loss. The fix stays.

**Not tried.** Refiling only for a retry that finds its input would close it. But a question about the quote names no coins, and could then get `PAID` with no payout on file.

**Test.** `a_coin_whose_payout_is_filed_again_melts_no_more`, which is expected to fail.
