# ember-1, ember-4: `treasury redeem` showed a new token to the wrong holder, or to nobody

**Found by** a tester of redemptions (a model). **Fixed.**

**ember-1.** A payee had an expired token redeemed. Its payer's `wallet expired` then listed those coins among its own, and the command printed the payee's new token as the
first line of the payer's answer. The secret of a locked coin was enough too, with no witness and a wrong signature.

The command printed an earlier result for any token that had all of its coins' secrets. That was meant to shut out past payers, but the last payer knows them all.

| Option | Verdict |
|---|---|
| Also compare signatures and witnesses. | The payer of a plain token has those too, so two honest holders still get one token. |
| **Print a result again only for the same whole token.** | Chosen. Any other hears that those coins were redeemed with another token. The command no longer finishes other holders' attempts either. |

A payer who sends the very token that it gave, with the witness that status has published, looks like the payee who retries. We first called that a limit, since the same bytes need both answers.

**A second model beat that proof.** It assumed that the token is the command's only input. The operator knows more: whether this is a new request, or one that it is repeating. `send`, `withdraw` and `issue` already
ask for that as `--order`. A token now needs an order too, and its result is printed again only for the same token and order. Under any other it gets status 3.

| Also tried | Verdict |
|---|---|
| Lock the new coins to the old coins' key | It does nothing for a plain token, or for one whose refund key has become valid. |
| Take only the holder's own outputs | It is safe, and is offered. But no stock wallet can write such a request. |
| Never print a result twice | A run that is killed as it prints would lose the money. |

An operator who gives a stranger's request an earlier holder's id still shows that holder's token. A holder who has lost the answer must name its earlier request.

**ember-4.** Status 3 says that the coins are worthless, and three cases gave it wrongly.

- A token of over 1,000 coins goes in parts. If a later part was refused, the earlier ones were redeemed and never printed. Each part now stands alone.
- A locked coin whose twin was spent is `UNSPENT` by keyset, so it was sent, and spoiled all the other coins. The command now asks about such a secret in all keysets.
- A holder's own swap that left a fee got 3. A refusal of how a request is written now gives 1.

We did not search a refused part for its forged coins by halving it. Each try must be saved first, so a token of forgeries would leave 2,000 files.

**Tests.** `a_payer_is_not_shown_the_token_that_its_payee_was_given` and `a_coin_that_is_refused_hides_no_new_token_and_a_twin_holds_up_no_other_coin`.
