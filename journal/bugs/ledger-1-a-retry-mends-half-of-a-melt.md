# ledger-1, ledger-2, ledger-5: a retry mends half of a melt

**Found by** a tester of the bank's answers about money (a model), on real processes of 0.6.0.

**Steps.** In a bank of three ranges without an archive, copy the disks and make some melts. Erase the sequencers, put back the first and last ranges in every zone, and accept the loss.

| Bug | Then | How it showed | Cause |
|---|---|---|---|
| ledger-1 | Melt each freed coin for a new quote, and repeat its first melt | 11 of 39 coins bought two payouts: 4,512 for coins worth 3,840. | The allotment alone showed a retry, which skipped any input that was on record, whoever held it. |
| ledger-2 | Repeat melts of a coin of 1 and a coin of 1,024 | 4 of 50 retries spent the large coin, and gave no change. | The small coin showed a retry, and the allotment was lost. |
| ledger-5 | Pause payouts, and melt other coins for the same quotes | 21 of 60 cleared. | The claim that completed a torn melt looked like a plain swap to the leader. |

**Fix.** A retry [writes all of a melt or nothing](../torn-spends.md). It files no payout while a rival holds an input. The allotment lies beside each input, so it is left whenever one is.
A request that no record proves to be a retry meets every check of a new melt.

**Cost.** A customer who spends a freed coin elsewhere, and whose payout was lost, loses the melt's other coins that are on record.

**Tests.** The first of each pair is scripted, and failed before. The second runs the steps above on a real bank.

| Bug | Tests |
|---|---|
| ledger-1 | `a_retry_files_no_payout_for_a_coin_that_a_rival_holds`, `a_freed_coin_buys_one_payout` |
| ledger-2 | `whatever_is_lost_of_a_melt_its_retry_brings_back_its_coins_its_change_and_one_payout`, `the_retry_of_a_torn_melt_gets_its_change` |
| ledger-5 | `a_pause_stops_every_melt_that_is_not_proven_to_be_a_retry`, `no_new_melt_of_a_torn_quote_clears_during_a_pause` |
