# patron-6: after `revoke`, a paid teller link of 0.6.0 waits for ever

**Found by** a tester of the clients (a model), on real processes of 0.7.0.

**How it showed.** The link got 503, "The bank cannot make your token yet", for good. The same tester found that a payout of a locked token waited with no message (patron-7).

**Cause.** The teller took every refusal of a mint as passing. After a revocation the bank's 20009 for a quote without a key is final.

**Fix.** That refusal is passed on, and tells the customer to ask the bank for the money, with the reference. A payout's preview and its 503 say when the token is locked.

**Cost.** None.

**Test.** `a_link_of_release_0_6_0_that_the_bank_will_never_mint_says_so` and `a_preview_says_that_a_lock_would_hold_the_payout_up`.
