# satchel-1: `settle` denied a withdrawal that was paid out

**Found by.** A tester of the wallet (a model).

**How it showed.** After the reply to a melt was lost, `settle` spoke of a frozen keyset, and then said that there was no
such payment.

**Cause.** The fix of kiosk-1 let a withdrawal be settled, but nothing reported a melt that had won.

**Fix.** `settle` asks the bank about the payout, and reports it as `withdraw` does, at the cost of the same two requests.

**Test.** `settling_a_melted_withdrawal_says_what_became_of_it`.
