# ember-2: a redemption that a loss took was paid again

**Found by** a tester of redemptions (a model). **Fixed.**

**Symptom.** 80 was redeemed, the disks went back, and the loss was accepted. The operator repeated the command, which gave 0, and resumed mints. The coins stayed `UNSPENT`,
the books lacked the new ones, and the same coins were paid again when they came as the JSON of a swap.

**Cause.** The hold after a loss waited for the treasury to repeat its calls, but a redemption could not be repeated. The command printed its saved result without asking the bank,
and the bank would have answered 503 during the hold. The JSON form neither read nor wrote `treasury/redeemed/`.

| Option | Verdict |
|---|---|
| A flag `again` that passes the hold, as cancellations have | Not needed. A stranger can race a repeated cancellation by minting, but only the treasury can redeem, so it can keep the order itself. |
| **Note both forms, always ask the bank, and have `resume-mints` repeat them once the hold has ended** | Chosen. The protocol does not change. |

[ebb-2](ebb-2-a-hold-ends-before-redemptions-are-repeated.md) later let repeats pass the hold, and write to any keyset that is not archived.

**If the new coins' keyset is archived,** the same redemption cannot be recorded again. The operator had to give it up, and another copy of `treasury/` could pay it twice.
`resume-mints` now redeems those old coins for outputs whose secrets it throws away. They then read spent, and the holder's coins stay redeemable within the accepted loss.
The cost is that the books count that sum as outstanding until the active keyset expires. A coin whose lock signs its outputs (`SIG_ALL`) cannot be spent that way, and still stops the command.

**Tests.** `a_redemption_that_a_loss_took_is_recorded_again_and_never_paid_twice` and `a_lost_redemption_whose_new_coins_keyset_is_archived_still_spends_the_old_coins`.
