# ebb-9: a restore undid a freeze or a revocation, and that keyset's coins cleared at once

**Found by** a tester of suspected losses (a model). It is [kb-24](kb-24-a-recovery-loses-settings.md) on real processes.

**How it showed.** A keyset was frozen while the bucket was down, and the region was lost. Ten of ten coins cleared as soon as `recover` had ended. `freeze` needs a running bank, so no operator could come before a thief who kept retrying.

**Cause.** An unknown loss held only mints and redemptions.

**Fix.** Its first entry pauses payments, until `tallow resume payments`. [The design](../holds-after-a-loss.md) has the options.

**Cost.** After an unknown loss, payments wait for one more command, or for `--changes-are-current`.

**Tests.** `only_an_unknown_loss_pauses_payments_and_the_operators_word_spares_that`, `a_pause_of_payments_holds_every_new_coin_and_spend_and_a_drill_holds_every_claim` and `payments_wait_for_a_freeze_that_nobody_in_reach_remembers`.
The simulator demands the pause of every unknown loss, checks each claim against it, and has its operator resume.
