# shim-1, shim-2: a retry restores a melt's coin or its payout, but not both

**Found by** a tester of the fix of [torn spends](../torn-spends.md) (a model), on real processes. That fix caused both, and no release has them.

**Steps.** In a bank of three ranges, copy the disks and melt 60 coins of 64 for 32 each, with a blank. Erase the sequencers, put back the first and last ranges in every zone, accept the loss, and repeat the melts.

| Bug | With | How it showed |
|---|---|---|
| shim-1 | Quotes that 0.5.0 made | 15 unspent coins became `SPENT`, and their retries said `PAID`, with no payout in either list. Before that fix, none did. |
| shim-2 | `rotate seed` and `revoke` before the retries | 9 retries filed a payout, and their coins were then recouped as well. |

**Cause.** An allotment alone showed a melt to be a retry, which then wrote what it could. It cannot file the payout of a quote that names no source of a password, nor write a coin that is revoked or expired.

**Fix.** An allotment counts only if the retry can write both. Otherwise it is a taken output, as it was before: the melt is refused, and its coins stay the customer's.

**Cost.** Such a retry gets 11003 or 20006, even if the core system has paid it, or 0.5.0 melted it and its payout is on file. Its coins are then part of the accepted loss.

**Turned down.** Filing every old quote's payout again. A melt of 0.5.0 has no tabs, so payouts that are still on file would get a second number.

**Since 0.7.0** a retry [writes all of a melt or nothing](../torn-spends.md), revoked coins too, and an allotment is no longer left alone.

**Tests.** `a_retry_takes_no_freed_coin_for_a_payout_that_it_cannot_file` and `a_retry_spends_freed_coins_that_are_revoked_or_expired`.
