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

## After a revocation

A signer's thief may know any quote without a key, and can work out the refund of a melt of 0.5.0. Its mint and the owner's are the same bytes. So a bank that has revoked keys refuses both, with 20009.
The core system then cancels the deposit and repays its owner. A retry is answered as before, and the leader sends back a mint that was read before the revocation.

The cost is that wallets up to 0.6.0, which lock no quote, can no longer deposit at such a bank. At first we only told operators to cancel all old deposits before they revoked, which made the default a theft.

Tests: `a_revocation_keeps_an_unlocked_deposit_of_an_earlier_release_from_the_thief`, which was marked, and `after_a_revocation_an_unlocked_deposit_keeps_its_retry_or_can_be_repaid`.

## What has no fix

**A stock wallet's melt of plain coins (kc-13).** Whoever carried the melt can mint its refund.

*Proof.* A stock wallet's melt has a quote that the bank made, the coins and blank outputs. NUT-05 has no field for a key. All of that passes through the carrier, and so does the answer. The wallet has no command that shows
anything else about the melt. Take two runs in which the payout is rejected, and then the melt is sent again and its refund minted to new outputs. In one the owner does so, having lost the first answer. In the other the
carrier does. The bank gets the same bytes. It must pay the first, or a rejected payout is lost. Paying the refund to the melt's own blank outputs would bind it to the owner, but a wallet sends too few of those, or none,
and stops looking at them once it has read `PAID`.

*What to do.* Use TLS up to a gateway that you trust, or melt coins that are locked to your key, or use `tallow wallet` or the teller.

**A stock wallet's signed request, moved to the next keyset (kc-13).** NUT-20's message and SIG_ALL's leave out the outputs' keysets. A request that was signed for the old keyset and moved is therefore the very bytes of one that
was made for the new. The coins are still the owner's, who must restore those outputs under the new keyset.

**Tests.** `a_deposit_gets_no_quote_without_a_key`, `a_revocation_keeps_an_unminted_deposit_from_the_thief_of_the_signer_that_quoted_it` and `a_new_melt_of_a_quote_of_release_0_5_0_is_refused` in the signer, and
`crates/tallow/tests/merchant/teller.rs`. `whoever_carried_a_melt_of_plain_coins_cannot_mint_its_refund` is expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it, case by case.

| Case | Tried | Verdict |
|---|---|---|
| An unminted deposit without a key, after `revoke` (kb-25) | Refuse both mints. The proof said that this takes the deposit from its owner. But the core system knows who paid, and can cancel and repay. | **It fell,** and is [fixed](#after-a-revocation). |
| The refund of a melt of 0.5.0 (kc-13) | The same. The core system knows the destination. | **It fell** for the time after `revoke`. Until then, stolen keys break an assumption of the promises. |
| A stock wallet's melt of plain coins (kc-13) | Make a rejected melt's coins unspent again, or lock the refund to their secrets. | It stands. The carrier has seen those coins too. |
| A signed request that is moved (kc-13) | Pin the keyset in the quote. | It stands. A deposit may be minted however late, and a `SIG_ALL` swap has no quote. |
