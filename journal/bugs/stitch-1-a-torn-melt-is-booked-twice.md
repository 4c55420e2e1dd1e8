# stitch-1: a torn melt's retry is booked twice

**Found by** a tester of recovery (a model), on real processes.

**Steps.** In a bank of three ranges, copy the disks and melt 32 coins of 64. Erase the sequencers, put back the first two ranges in every zone, and run `recover --accept-loss 4096 --last-payout 0`.
Repeat the melts, and acknowledge the feed.

**How it showed.** `paid_out` was 2,944 for 2,048, and 896 of the accepted loss was used up.

**Cause.** If only its [tabs](../tabs.md) were left, a melt cleared again and was counted. But the books came from the store that kept the tabs, and counted it already. It showed before tabs too.

**Fix.** A tab that names the spend makes it a retry, which [writes its inputs with fillers](../torn-spends.md) and moves no balance. The payout step `Recount` is gone, from the simulator's tally too.

**What remains.** A melt of which no record is left clears as a new one. If the books counted it, they count it twice, within the accepted loss.

**Tests.** `a_quote_whose_payout_is_on_file_takes_no_second_coin_and_is_filed_once`, and `whatever_is_lost_of_a_melt_its_retry_brings_back_its_coins_its_change_and_one_payout`.
