# line-1: a proxy's 200 passed for a recorded deposit

**Found by** a developer (a model), who looked for the kind of [shop-6](shop-6-a-proxys-400-is-final.md) among the replies of 200.

**How it showed.** A proxy answered one report with `200 {"status":"maintenance"}`. `tallow treasury deposit` gave status 0, and the bank had no such deposit.

**Cause.** `CoreSystem` took any JSON for the answer to a deposit or an acknowledgement. Every other 200 must have its fields or a signature. The mark that follows the call
shows only that the bank is there.

**Fix.** Only `{}` counts, which is all that the bank sends. Anything else is no answer, and the call is sent again.

A field or a signature in the reply would be stronger. But the released API says that this reply has no fields, and a retry gets the same bytes across an upgrade.

**Cost.** None. A proxy that itself answered `200 {}` was still believed, which is [proxy-1](proxy-1-a-proxys-empty-200-or-10000.md).

**Test.** `a_deposit_is_reported_again_until_the_bank_itself_answers`.
