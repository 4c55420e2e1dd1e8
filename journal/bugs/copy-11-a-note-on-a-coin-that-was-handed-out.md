# copy-11: a note on a coin that was handed out

**Found by** `tallow-sim 41600080 --market` at 6da1c039. Seed 41800085 had the same symptom. Both pass with only the wallet's fixes added.

**Symptom.** A wallet said "untraced" of a locked payment that its twin had made, though it should make that token again.

**Cause.** The twin's scan had taken the coins of this wallet's uncollected plain token for its own, and the payment's note was in the witness of one of them. A scan passes over coins that are handed out.

**Fix.** The wallet reads the notes on its own tokens' coins: when it follows a token, and before it gives up on a payment.

**Test.** `a_locked_token_is_made_again_though_a_copy_bought_it_with_coins_of_a_token_that_is_out`
