# ebb-2, steward-5: `resume-mints` ended the hold with redemptions unrepeated

**Found by** a tester of suspected losses (a model). It is the rest of ember-2 and plumb-2.

**How it showed.** A loss took a redemption of 256. `resume-mints` then ran without `treasury/`, or beside an empty file in `redeemed/`, or after the new coins' keyset had stopped signing. Each time the hold ended, and another copy of `treasury/` paid the same coins again.
A second tester got there by the checklist itself, which ran `resume-mints` before `confirm-time`.

**Cause.** The hold barred a repeat like any new redemption. So the command had to end the hold first, and nothing that failed afterwards could bring it back.

**Fix.** A repeat carries `again` under the treasury's signature. The signer verifies it as new, and claims it as a retry, which passes the hold and may write to any keyset that is not archived. `resume-mints` repeats each noted redemption, checks that its coins read spent, and ends the hold last.
Once any keyset has expired, it also needs the operator's word that no other folder has more ([notary-4](notary-4-a-restored-treasury-folder-passes-for-the-live-one.md)). [The design](../holds-after-a-loss.md) has the options.

**Cost.** A bank with expired keysets needs `--redemptions-repeated` after a loss. Mints wait with redemptions.

**Tests.** `a_lost_redemption_is_recorded_again_though_its_new_coins_keyset_has_stopped_signing` and `a_redemption_that_a_loss_took_is_recorded_again_and_never_paid_twice`. The simulator's treasury sends no `again` yet.
