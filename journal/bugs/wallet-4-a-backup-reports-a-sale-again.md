# wallet-4: a backup reports a sale with 0 again

**Found by** a tester of the wallet (a model).

**How it showed.** A folder was backed up while a token's swap had no answer. The sale was reported, the backup was put back, and the same token gave
0 again.

**Cause.** The copy repeated the saved swap, and took the bank's answer to that retry for its own first.

**Fix.** A token's deal records the round of the swap that cleared. One from before the copy was noticed is a repeat, whether it was in flight or only
unreported.

The rule does not apply after a plain `rescan`, or a scan that the wallet began by itself. Neither proves a copy, and both would then cost sales their
0 in ordinary use. So a snapshot of the disk that was taken with a token in flight can still report it twice. Its files are exactly those of a wallet
that crashed, which must give 0.

**Cost.** A folder that is moved by copying, after a swap has committed and before it is reported, gives 5 for that token and never 0. The upgrade test's
killed receivers are copies, since they come from an archive, so it now gives them a stamp that fits. The first version cost more:
[purse-2](purse-2-an-old-sale-counts-as-a-copys.md), [purse-3](purse-3-chown-costs-a-sale.md).

**Test.** `a_copy_calls_a_token_that_was_under_way_new_only_if_it_is_still_unspent`.
