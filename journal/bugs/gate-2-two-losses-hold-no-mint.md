# gate-2: a loss that was accepted on a running bank held no mint

**Found by** a tester of the hold on mints (a model).

**How it showed.** A restore took a deposit's cancellation. The loss was accepted by `recover --accept-loss` on the running bank. The report was sent again first, and the cancelled deposit was minted.

**Cause.** Only a recovery made the hold of [ledger-1](ledger-1-a-cancellation-without-a-note.md), and a hold was named by its generation, which a running bank does not change.

**Fix.** A hold has a random id. The command `AcceptLoss` raises the sum and makes a new hold in one entry, and only if the sum rises. Sequencers refuse `RaiseLoss`, which is left for replay.

**Weighed.**

- *A hold in `RaiseLoss`* changes what a stored entry means. A node that replays an old log would hold mints, and one that starts from its snapshot would not.
- *A `HoldMints` entry before `RaiseLoss`* is not safe to repeat. A late copy of an old hold, followed by a late copy of its resumption, would end a newer one.
- *Accepting every loss by a recovery* would stop payments for seconds to raise an amount.

**Cost.** Raising the amount for an old loss holds mints again, since the bank cannot tell it from a new one.

**Limits.** Mints from before the loss was noticed stand. A loss that 0.3.0 accepted stays unheld: at an upgrade nothing shows whether the core system's pass is over, so a hold would stop the mints of every bank that ever had a loss.

**Test.** `a_loss_that_is_accepted_on_the_running_bank_holds_mints`.
