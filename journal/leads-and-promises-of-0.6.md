# Six leads on the answers of 0.6.0, and nine promises that it had weakened

A tester of the bank's answers about money (a model) left six leads, of which it had run only the first. It also compared the promises of `f9ea6dea` with those of `6da1c039`.
Another model ran each lead, and checked each promise against the code.

## The leads

| Lead | Verdict | Test |
|---|---|---|
| A 503 says `books` while log time catches up, and `unavailable` for the next keyset. | Real. The manual says that the first needs an operator and the second means a fault. Both now say `early`. | `a_refusal_has_a_code_and_a_doubt_has_a_reason` |
| A melt's refund goes to the payer, if the payer's signature alone opens the coin. | True, and [it has no fix](#the-payers-signature). | `the_refund_of_a_locked_coin_needs_the_key_that_opened_it`, `a_payers_signature_beside_the_payees_does_not_take_the_refund` |
| A melt's 11003 or 12002 is final only for that order of its blanks. | True, and [meant](#the-order-of-blanks). Promise 4 now says so. | `a_refusal_for_a_blank_is_final_for_that_order_of_the_blanks` |
| A mint that waits across `revoke` needs no stub. | Real, and fixed as [ledger-6](bugs/ledger-6-a-mint-across-a-revocation.md). | There |
| Subscribers do not hear of the coins that a retry spends. | Real, and only slow: only the gateway's poll would find them. Mending is now a stage of the spend, which keeps its serials. | `subscribers_hear_of_the_coins_that_a_retry_spends` |
| A retry files a payout with tabs that lack the allotment, so a second loss takes the change. | Real, and fixed with [the other torn melts](torn-spends.md). | `a_mended_melt_keeps_its_change_through_a_second_loss` |

### The payer's signature

This is ledger-7. **No test yet** is marked for it.

Take a coin that key K opens, and a melt of it whose witness has K's signature alone. In one run K's owner sends the melt, and somebody else knows the coin's secret, as its payer does. The refund must be
locked to K, or that other party takes it by a retry. In the other run K's owner has signed the coin and handed it over, and its new holder sends the same bytes. The refund should then not be locked to K.
The bank sees one request.

A payee who adds its own signature gets the refund, or else the melt is refused and spends nothing. One who adds none holds a coin that its payer can spend until it is swapped. `tallow wallet` swaps every token that it receives.

### The order of blanks

Only the first blanks are signed, so only they can cause a refusal. The spend id covers the blanks in any order, as promise 2 needs. So a refused request gets 200 once its sender has cleared the same melt in another order,
just as it does after a wrong witness. Nothing clears unless somebody sends that other order.

Refusing a melt for any of its blanks was turned down. The leader never sees a spare blank, so a copy that was read just before that blank was taken would still commit. It would also refuse melts that 0.6.0 clears.

## The promises

Four were lost in one commit, `6c926b76`, which shortened the manual. The code had kept them all along.

| Promise | Verdict |
|---|---|
| A locked secret is spent once in all. | See [locks](locks.md). |
| Chaos `Loss` checks that a loss is no more than was stated. | Put back. The check is still there. |
| A 400 is final for the reason that its code gives. | Put back. Chaos `Grounds` checks it. |
| The order to return a payment is never given to a replaced key. | Put back. `a_replaced_key_gets_no_verdict_on_a_deposit_but_can_retry_one` checks it. |
| A rejected payout is offered no more. | Put back. The simulator catches the broken rule `WithholdRejected`. |
| A kill costs a store or signer only its last 10 ms of marks. | Cannot be kept, and 0.5.0 did not keep it. A node whose disk takes no write for a second has nowhere to put that second's marks. It could only stop serving, or make every payment wait for one more disk. |
| After `revoke`, every honest coin is recouped with no operator. | Cannot be kept. A thief's swaps make forged coins into real ones, whose recoups look like anyone's. Paying them all was [coffer-4](bugs/coffer-4-revoking-lifts-the-limit.md), a loss without a limit. |
| A signature covers its whole request. | It never did. Cashu's signed messages leave out the outputs' keysets: see [kc-13](bugs/kc-13-what-the-bank-cannot-tell.md). |
| The core system waits only while the bucket is down or behind. | Cannot be kept together with a stronger one, that the archive holds all that the core system was told. An incomplete archive cannot restore the payout, and answering then was [relic-1](bugs/relic-1-a-payout-is-told-before-its-base.md). |

## An attempt to beat this proof

A model that did not write the proof tried to beat the claim that [the payer's signature](#the-payers-signature) has no fix.

- **Refuse every melt of a locked coin.** The holder then swaps first, and no refund goes astray. But that refuses the first run, which 0.6.0 clears and which is the way to keep a refund from a carrier.

**Verdict:** it stands. The payer of such a coin can take it back at any time before the melt, so the refund gives it nothing new.
