# withdraw-5: a late restore refused the true terms

**Found by** an outside test under load, at 6da1c039.

**Symptom.** A wallet that was restored from its words repeated `withdraw --order` on the same terms, and got "used with other terms". Its rejected payout was never minted.

**Cause.** A scan in the last tenth of the token's life rebuilt the withdrawal as overdue, so upkeep began to take it back. That found it melted. But any attempt to settle counted as the end of the withdrawal.
We reproduced the symptom this way; the load's record does not show whether it had the same cause.

**Fix.** Only the user's own `settle`, or a take-back that got coins, keeps the terms out.

**Test.** `the_words_take_a_refund_whenever_in_its_tokens_life_they_were_restored`
