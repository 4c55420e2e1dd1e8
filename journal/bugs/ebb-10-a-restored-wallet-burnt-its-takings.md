# ebb-10: after a loss at the bank, a restored wallet or shop burnt what it took

**Fixed.** Found by a tester (a model), who lost a region while its bucket was down.

**How it showed.** The bank lost a shop's last ten sales, whose coins stayed good. The shop withdrew everything, and was then restored from its words. Its next ten sales were reported as paid, and its balance was 0.
A wallet did the same, from its words or from a backup.

**Cause.** A restore carries on after the last signed counter, which was the start of the lost ones. The bank signed those outputs again, and the new coins had the serials of the withdrawn ones.

**Fix.** [No copy uses a counter that a loss may have touched](../counters-after-a-loss.md). That entry has the options and the costs.

**Tests.** `no_copy_of_a_wallet_uses_a_counter_whose_output_the_bank_has_lost`, and the three after it.

**What is left.** A snapshot that is put back, and that the wallet does not notice, can still burn a receipt after a loss, if the operator skips `rotate seed`. Its lost copy must have spent the lost outputs' coins without change, before it heard of the recovery.
`a_snapshot_that_is_never_noticed_uses_no_counter_whose_output_the_bank_has_lost` is expected to fail.

**An attempt.** Such a snapshot has the rows of an original that lost nothing, and the bank's answers about outputs are the same too. So only a rule for every wallet can help, or a question about serials that it has yet to get, which would let the bank trace them.
We [sent every wallet to the floor](../../experiments/after-a-loss/README.md) at each recovery. That test then passes, and `a_short_hole_leaves_the_coins_where_other_wallets_find_them` fails: other wallets restore 0 of 500.
It would hit every wallet, new ones too, at any bank that was ever recovered, since the list does not say whether a recovery lost anything, or which keysets it could touch. We did not keep it.

**What would mend it.** `/v1/keysets` would mark each keyset that was issuing at an accepted loss, and every wallet would use the floor in just those. The view has no such field yet.
