# plumb-2: `resume-mints` repeated the redemptions only after adding up every deposit

**Found by** the last check of the promises (a model), on real processes. **Fixed.**

**Symptom.** A loss took a redemption, and the core system kept cancelling deposits. `resume-mints` ended the hold and was still running minutes later. Meanwhile another copy of `treasury/` redeemed the same coin again.

**Cause.** The command added up the deposit feed before it [repeated the redemptions](ember-2-a-lost-redemption-is-paid-again.md), and that sum begins anew at each cancellation.

**Fix.** The redemptions are repeated as soon as the hold has ended. The sum follows even if they fail.

**What the treasury must still do.** The bank cannot tell a lost redemption from a new one. So no other copy of `treasury/` may redeem until the old ones are repeated, as the steps after a loss say.
The sum can still be kept from ending by steady cancellations, which delays only the totals of deposits.

**No sure test,** since the sum cannot be held up for certain. The finder's script showed the bug before the fix, and does not show it after.
