# gate-2: two kinds of accepted loss hold no mint (open)

**Found by** a tester of the hold on mints (a model).

**How it showed.** A restore took a deposit's cancellation. The loss was accepted by `recover --accept-loss` on the running bank, or by 0.3.0 just before an upgrade. The report was sent again first,
as the manual then allowed, and the cancelled deposit was minted.

**Cause.** Only a recovery's `holds_mints` makes the hold of [ledger-1](ledger-1-a-cancellation-without-a-note.md). `RaiseLoss` has no such bit, and 0.3.0's recoveries lack it.

**What changed.** The manual names both, and keeps cancellations first. That is no fix.

**Why it is open.** No fix was built. These were weighed:

- *A hold in `raise_loss`* changes what a stored entry means. A node that replays 0.3.0's log would hold mints, and one that starts from its snapshot would not.
- *A new command* is safe to replay. But a hold is named by its generation, which that command does not change, so it needs a new name, or a late `ResumeMints` could end it. It would also come late: such a bank has been minting since the restore.
- *A hold at the upgrade* cannot tell whether the core system's pass is over, so it would stop the mints of every bank that ever had a loss.

**Test.** `a_loss_that_is_accepted_on_the_running_bank_holds_mints` is expected to fail. The upgrade has no test of its own.
