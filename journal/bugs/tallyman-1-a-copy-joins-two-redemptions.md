# tallyman-1: a copy of `treasury/` takes two redemptions for one

**Found by** a model that tested real processes. The three results below are **fixed**. A narrower refusal is [open](#still-open-three-steps).

**Steps.** Redeem a token that has a plain coin, and a locked one without its witness. Redeem it again under the same order, now with the witness. Then use a copy of `treasury/` that has neither record.
By reading, a token whose coins expire between the two runs should give the second and third result too.

**How it showed.**

1. The first token and order exited with 3 at the copy, and with 0 in the first folder.
2. The second token got the right coins. Its repeat then warned that the bank had lost a redemption, which it had not.
3. A loss then took the second redemption, and only the copy's records were left. `resume-mints` gave that warning and exited with 0, and another order redeemed the locked coin again, within the accepted loss.

**Cause.** `search_in`, in `crates/tallow/src/treasury_minting.rs`, joins all that it finds in one keyset into one attempt. That attempt has a spend id which the bank never had, so its repeat is a rival of both redemptions.

| Option | Verdict |
|---|---|
| Group the coins by the spend id on their records | It would cover every case, and [sluice-2](sluice-2-a-copy-refuses-the-same-redemption.md) needs it too. But a status hashes that id with the coin, so it needs a new call. |
| Leave coins that the token cannot open out of the search | A payer who knew the order would be shown a part of its payee's single redemption. |
| **When a repeat is refused, send the part that the bank lacks** | Chosen for 2 and 3. Each coin has an output of its own, so any part can be sent. The bank has a coin's part if the coin is spent and its output is signed. |
| **Show the part that a token opens, if the bank takes it for a retry** | Chosen for 1. It is sent only if all its coins are spent, so it clears only if it was a redemption by itself. |

The copy still prints the coins of both steps as one token, where the first folder prints two.

**Tests.** The last steps of `a_payer_is_not_shown_the_token_that_its_payee_was_given`, and the joined record in `a_redemption_that_a_loss_took_is_recorded_again_and_never_paid_twice`. Both failed before.

## Still open: three steps

By reading: the copy refuses a token that opens the coins of two steps but not of a third, since that part was never one redemption. The token with every witness gets all the coins. **No test yet.**
