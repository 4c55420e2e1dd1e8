# ebb-10: after a loss at the bank, a restored wallet or shop burnt what it took

**Fixed.** Found by a tester (a model), who lost a region while its bucket was down.

**How it showed.** The bank lost a shop's last ten sales, whose coins stayed good. The shop withdrew everything, and was then restored from its words. Its next ten sales were reported as paid, and its balance was 0.
A wallet did the same, from its words or from a backup.

**Cause.** A restore carries on after the last signed counter, which was the start of the lost ones. The bank signed those outputs again, and the new coins had the serials of the withdrawn ones.

**Fix.** [No copy uses a counter that a loss may have touched](../counters-after-a-loss.md). That entry has the options and the costs.

**Tests.** `no_copy_of_a_wallet_uses_a_counter_whose_output_the_bank_has_lost`, and the three after it.

**What is left.** A snapshot that is put back, and that the wallet does not notice, can still burn a receipt after a loss, if the operator skips `rotate seed`. **No test yet** shows that.
