# coin-1: a rescan called a payment "untraced" that no other wallet had touched

**Found by** a tester of the wallet (a model), on real processes. Market seed 9000123 got a needless "untraced" from the same rule. No release had it.

**How it showed.** `pay` gave 4, and its inputs passed half their life. After `rescan`, or a move of the folder, `pay` gave 3 for good. No money was lost, but the invoice was.

**Cause.** The fix of [purse-4](purse-4-a-backup-with-an-unfinished-payment.md) let a rescanned payment go on only once its inputs were seen unspent. Stale inputs are refreshed before that is asked.

**Fix.** A rescanned payment goes on like any other, and [the bank](../recorded-payments.md) says whether its token was made. One that 0.3.0 or earlier began has no name at the bank, and keeps the old rule.

**Cost.** A copy that has too little money left for the payment says that, and says "untraced" only once it has more, or to `settle`.

**Test.** `a_folder_that_is_only_moved_finishes_a_payment_whose_inputs_have_gone_stale`.
