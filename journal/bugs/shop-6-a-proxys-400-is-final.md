# shop-6: a proxy's 400 passed for the bank's refusal

**Found by** a tester of a shop's day (a model), from a lead that we had dismissed because a client trusts its gateway. But this proxy does not lie.

**How it showed.** A proxy answered `{"code":400,"detail":"Bad Request"}`. A sale that had committed was "refused for good", and its coins were dropped. A refresh that was so refused went round without end.

**Cause.** Any number counted as a final code. And a refused refresh put its coins back, where the next turn began another under a new name, which counted as progress.

**Fix.** Only [listed codes](line-2-a-proxys-code-of-five-digits.md) are final. A keyset whose coins the bank has refused to refresh rests for a minute, and `balance` gives 4 if they are stale. Naming a refresh by its coins,
so that the circle would be noticed, does not work: a purse of 260 gives another 256 each time.

**Cost.** Another mint's refusal with any other code gives 4 for ever, not 3.

**Test.** `only_a_400_with_a_final_code_is_a_refusal`, `a_refresh_that_is_refused_is_not_begun_again_at_once`.
