# withdraw-2: the words missed an old withdrawal and its refund

**Found by** a tester of the commands (a model), on real processes. No release has it.

**How it showed.** Once the keyset of a withdrawal's coins was archived, `withdraw --order` from the words gave 3 where the original folder gave 0, and a rejected payout never came back.

**Cause.** Only the answer to a melt showed its refund's quote, so the coins were the only proof of ownership. The bank forgets who spent an archived coin.

**Fix.** The wallet's melt quote has the hash of a secret for its nonce, and the seed derives that secret. `POST /v1/melt/refund/treasury` shows the refund to whoever gives it. The books keep a melt for
ever, so this has no time limit. The payout feed shows the nonce and never the secret, and taking a refund from it needs a preimage of a 128-bit hash.

Showing the refund in the quote's state would have given it to every reader of the feed.

**Cost.** One more call in the API. Other terms for such an old order still give 3, as "untraced": the bank cannot tell them from a token that expired unmelted.

**Since [theft-2](theft-2-refunds-outlive-a-revocation.md)** the wallet derives the refund itself, and that call is gone.

**Tests.** `the_words_know_a_withdrawal_and_take_its_refund_after_its_keyset_is_archived`, `only_its_owner_mints_the_refund_of_a_quote_with_a_password_even_before_a_revocation`.
