# relic-19: After a loss in one range, a retry gets 200 while its coins stay unspent, or 11003 for its own outputs

**Found by** a tester of recovery (a model). It is what is left of kb-22. The 200 is fixed, and the 11003 is **open**.

**How it showed.** Every log was lost, and one of two ranges went back to backups. The retry of a swap of 16 coins got 200, and five of them were still unspent. Twelve retries of one coin got 11003 for their own outputs.
All of those coins cleared again, within the accepted loss. A sale's name can be lost in the same way.

**Cause.** A retry was signed on one input's record, and wrote none of the missing ones. An output's record does not name its spend.

**Why 11003 cannot be fixed from today's records.** Take a swap of coin A for output X, of which only X's record is left. Take another bank, in which coin B paid for X, and only X's record is left. The two hold the same bytes.
A swap of A for X must get 200 in the first, and 11003 in the second, where 200 would burn A. Telling them apart takes a tag of the spend in every output's record, which helps no record that is already written.

**Fix of the 200.** A retry now [writes its missing inputs](../torn-spends.md) before it is answered. It does not write a sale's name, which the spend id does not fix, or a coin of a revoked keyset.

**Tests.** `a_retry_that_is_answered_spends_the_coins_that_a_loss_had_freed` and `whatever_is_lost_of_a_swap_a_retry_that_is_answered_has_spent_every_coin`. `a_retry_makes_a_torn_swap_whole` shows the 11003, and is expected to fail.
