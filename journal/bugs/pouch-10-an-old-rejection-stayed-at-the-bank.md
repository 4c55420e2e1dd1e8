# pouch-10: `renew` never brought back a payout that was rejected after 30 days

**Fixed.** Found by a tester (a model), in Node and in Python.

**How it showed.** A withdrawal of 400 was rejected on its 31st day. `renew` said that the wallet was up to date, and the 400 stayed at the bank.

**Cause.** After 30 days a withdrawal leaves the open orders. Only the command's `rescan` and the merchant server asked about it again, and the library has neither.

**Fix.** `renew` and `balance` ask about 32 old withdrawals each time, and go on from there the next time. Each takes a request, so asking about all would make a wallet slower to start with every year.

**Cost.** Up to 32 more requests in each such call, which let the bank tie those withdrawals together.

**Test.** `renewals_bring_back_payouts_that_are_rejected_after_a_month`.
