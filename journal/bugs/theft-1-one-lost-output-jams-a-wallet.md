# theft-1: one coin that could not be recouped jammed its wallet

**Symptom.** An accepted loss took the outputs of a payment of 7, and later its seed was revoked. The wallet showed 1,007, and every payment failed with 10001.

**Cause.** The refusal names no input, and the wallet went on choosing the same coins.

**Fix.** It asks by a restore which of those outputs are on record, counts the other coins as expired, and tries again.

**Test.** `a_coin_whose_output_was_lost_holds_up_no_other`
