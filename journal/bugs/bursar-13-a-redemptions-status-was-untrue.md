# bursar-13 and bursar-7: the exit status of `treasury redeem` was untrue of the money

**Found by** a tester, a model, in 0.7.0.

**How it showed.** With its output on a full disk, the command redeemed a token and exited with 1, "bad token" (bursar-13). Given a swap, it exited with 3 for a good coin that only lacked its witness,
and with 4 after a minute for one that had not expired (bursar-7).

**Cause.** Any error that was no answer of the bank became status 1, however far the command had come. Only tokens were sorted before they were sent.

**Fix.** A redemption now returns a verdict, which is either the lines to print or the reason why nothing was redeemed. Every other error passes through `in_doubt`, and becomes status 4.
`issue`, `cancel` and `reject` use the same function. A remark to a full or closed standard error used to panic, which also changed the status, so the program's remarks now ignore that failure.
A swap with an unexpired or a shut coin gets status 1, as a token does.

**Test.** `the_status_of_a_redemption_or_an_issue_is_true_of_the_money`. The shut coin was checked only with the tester's script.
