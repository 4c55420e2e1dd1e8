# wallet-15: a token that is too large for the bank is kept for good

**Found by** a tester of the wallet (a model).

**How it showed.** A forged coin with a secret of 30 MiB gave 4, and left a state of 63 MB.

**Cause.** The gateway closes the connection before such a body is in, so the wallet never read the 400. Only the number of coins was checked.

**Fix.** The door of [wallet-9](wallet-9-a-strangers-lock-is-kept.md) checks each secret and witness, and the size of the request itself: 1,000
secrets within the limit are 6 MB if every letter needs an escape. Saved ones are dropped.

**Cost.** Such a token gets 1, where a moderately long one got 3.

**Test.** `a_token_that_the_bank_cannot_answer_for_is_not_kept`, `such_tokens_that_an_earlier_release_kept_are_dropped_and_others_are_not`.
