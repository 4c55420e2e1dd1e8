# quote-1, kc-13, kb-25: a quote alone collected money

**Found by** the project's own work, and by a reviewer (a model) who took a deposit of 500 by reading the URL in which the wallet asked about its quote.

**Cause.** A quote without a key is a bearer secret, and yet the protocol shows it around. It is in the path of every poll, so proxies log it, and the signer that makes it knows it.

**The rule.** Every new deposit is locked to a key (NUT-20).

| Where | Before | Now |
|---|---|---|
| A quote from the bank | `pubkey` was optional. | Without it the answer is 20009. NUT-20's entry in `/v1/info` has only `supported`, so the bank cannot announce that. |
| The teller's top-up | No key | A key from the customer's ticket. It also looks for the earlier quote, whose reference a transfer may still cite. |
| The teller's refund | Its password followed from a coin's secret, which every carrier of the melt sees. | The password and a key follow from the ticket, and the melt's nonce commits to both. |
| A signed mint that a carrier moves to the next keyset | No wallet looked there. | The teller's outputs are the same in every keyset, and it restores them in each. |
| A new melt of a quote in the form of 0.5.0 | Its refund came from a secret that no `revoke` replaces. | It gets 10001. Earlier melts keep their retries and their refunds. One that an accepted loss takes whole cannot be made again. The source of 0.5.0's wallet takes its coins back on that refusal. |

The bank stores nothing for a quote, and a deposit's request hides whether there is a key. So deposits that were open at the upgrade are minted as before, and so is an unlocked quote that a program makes by itself, as wallets up to 0.6.0 do.

**Options that lost.**

| Option | Why not |
|---|---|
| Refuse unlocked mints | It would take the open deposits from their owners. |
| Refuse a quote without a key before looking at limits | Wallets up to 0.6.0 ask that way to learn of a pause, and would then tell their users to pay into one. |
| The teller's password from a secret of the server's | Whoever carried the melt has the token and the account, and could ask the teller for the refund. |
| One ticket for each browser | Any one link would then open the refunds of all. |
| A password for the teller's refund, and no key | The password is in the refund's quote, which the teller polls. |

**A surprise.** A locked mint may use only the active keyset, so it gets 12002 for a keyset that still signs swaps. The judge of `tallow chaos` took any 12002 for the end of that keyset, and now keeps mints apart.

## What has no fix

**A stock wallet's melt of plain coins (kc-13).** Whoever carried the melt can mint its refund.

*Proof.* A stock wallet's melt has a quote that the bank made, the coins and blank outputs. NUT-05 has no field for a key. All of that passes through the carrier, and so does the answer. The wallet has no command that shows
anything else about the melt. Take two runs in which the payout is rejected, and then the melt is sent again and its refund minted to new outputs. In one the owner does so, having lost the first answer. In the other the
carrier does. The bank gets the same bytes. It must pay the first, or a rejected payout is lost. Paying the refund to the melt's own blank outputs would bind it to the owner, but a wallet sends too few of those, or none,
and stops looking at them once it has read `PAID`.

*What to do.* Use TLS up to a gateway that you trust, or melt coins that are locked to your key, or use `tallow wallet` or the teller.

**An unminted deposit of 0.6.0 or earlier without a key (kb-25).** After `revoke`, the thief of the signer that quoted it can mint it.

*Proof.* Its owner has nothing but the quote, and that signer made the quote. A mint by either is the same bytes. Refusing both takes the deposit from its owner.

*What to do.* While the keysets are frozen, have the core system cancel the deposits of that age, and repay those that were not minted. Only it knows who paid them.

**A melt that a wallet of 0.5.0 has already made (kc-13).** Its refund follows from the bank's lasting secret and nothing else, so a signer's thief sends the same mint as its owner. Repay such a payout by other means, and do not reject it.

**A stock wallet's signed request, moved to the next keyset (kc-13).** NUT-20's message and SIG_ALL's leave out the outputs' keysets. A request that was signed for the old keyset and moved is therefore the very bytes of one that
was made for the new. The coins are still the owner's, who must restore those outputs under the new keyset.

**Tests.** `a_deposit_gets_no_quote_without_a_key`, `a_revocation_keeps_an_unminted_deposit_from_the_thief_of_the_signer_that_quoted_it` and `a_new_melt_of_a_quote_of_release_0_5_0_is_refused` in the signer, and
`crates/tallow/tests/merchant/teller.rs`. `whoever_carried_a_melt_of_plain_coins_cannot_mint_its_refund` and `a_revocation_keeps_an_unlocked_deposit_of_an_earlier_release_from_the_thief` are expected to fail.
