# kc-13, kb-25, kb-26: what the bank cannot tell apart

**Found by** the project's own work, which listed them as limits. They are **open**, and each has a marked test.

**Cause.** In each, two worlds give the bank the same bytes, and a promise fixes its answer in one. So no fix exists while that promise stands, and the test can pass only if the promise goes.

| Bug | It goes wrong when | The same bytes arise when | Test |
|---|---|---|---|
| kc-13 | Whoever carried a melt of plain coins, or its answer, mints the refund. | The owner retries and mints. A stock wallet has no command that shows any secret beyond the melt and its answer. | `whoever_carried_a_melt_of_plain_coins_cannot_mint_its_refund` |
| kb-25 | After `revoke`, a signer's thief mints a deposit that has no `pubkey`. | Its owner does. The quote is all that either has, and that signer made it. | `a_revocation_keeps_an_unminted_deposit_from_the_thief_of_the_signer_that_quoted_it` |
| kb-26 | After `revoke`, an honest coin without its blinding factor is refused. | The coin is forged. Blinding hides perfectly, so every output on record fits both equally. | `an_honest_coin_outlives_a_revocation_without_its_blinding_factor` |

A [later rule](kc-13-a-quote-alone-collects-no-money.md) ended kb-25, and kc-13 for the teller. That entry has the proofs for what is left of kc-13, and [kb-26](kb-26-a-coin-without-its-factor.md) has its own.

## Their other cases

- **The maker of a quote takes a refund that another paid for** (kc-13). That is what a quote's password is for. A wallet that melts its own quotes is safe.
- **A thief's receipts verify against `pubkey`** (kb-25). An offline check cannot learn of a revocation. For the same reason an old mark may be the thief's, and must stop no bank.
- **A forged twin bars the real coin** (kb-25). Its witness is public, and the payer has the factor. So letting the coin be recouped would give it to the payer.
- **A recoup links payer and payee, and needs its output's record** (kb-26). That link is the only thing that a forgery lacks.
