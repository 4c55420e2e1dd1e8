# withdraw-4: a lost melt stayed sent

**Found by** an outside test on real processes, at 6da1c039.

**Symptom.** An accepted loss took a melt that the core system had not read. The wallet and the merchant's server called it sent for ever, and no payout came.

**Cause.** Once a melt had cleared, the wallet asked only whether its refund was paid.

**Fix.** Each check of a withdrawal also asks whether its quote is melted, and if not sends the same melt again. A repeated `withdraw --order` makes that check, so it now needs the bank.
The quote is the same, so a core system that has paid it pays nothing more. A check takes two requests where it took one.

**Test.** `a_melt_that_the_bank_has_lost_is_sent_again_under_the_same_quote`
