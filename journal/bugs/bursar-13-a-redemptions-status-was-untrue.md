# bursar-13 and bursar-7: the exit status of `treasury redeem` was untrue of the money

**Found by** a tester, a model, in 0.7.0.

**How it showed.** With its output on a full disk, the command redeemed a token and exited with 1, "bad token" (bursar-13). Given a swap, it exited with 3 for a good coin that only lacked its witness,
and with 4 after a minute for one that had not expired (bursar-7).

**Cause.** Any error that was no answer of the bank became status 1, however far the command had come. Only tokens were sorted before they were sent.

**Fix.** A redemption now returns a verdict, which is either the lines to print or the reason why nothing was redeemed. Every other error passes through `in_doubt`, and becomes status 4.
`issue`, `cancel` and `reject` use the same function. A remark to a full or closed standard error used to panic, which also changed the status, so the program's remarks now ignore that failure.
A swap with an unexpired or a shut coin gets status 1, as a token does.

**Test.** `the_status_of_a_redemption_or_an_issue_is_true_of_the_money`. The shut coin was checked only with the tester's script.

## The other half: porter-1 and porter-2

A tester of that fix, also a model, found that a disk which fills stays full. The repeat that status 4 asks for then failed to save the bank's mark, and exited with 1, "nothing was done", of money that had moved (porter-1).
Any run may be a repeat, so a failure of the treasury's own files is now status 4 even before the work. `a_command_on_a_full_disk_does_nothing` expected 1, and now expects 4.

`wallet balance`, `rescan`, `expired` and `merchant expired` finish saved orders, and exited with 1 if their output then failed. The merchant's commands aborted on a full standard error, after `--new-key` had replaced the key (porter-2).
They now follow the same rule, and all three programs share one function for remarks. The tests are `a_balance_or_a_rescan_whose_output_fails_asks_for_a_repeat` and `a_remark_that_cannot_be_printed_ends_no_command`.
`wallet expired` still exits with 1 if there is no expired coin, though it may have finished another order first. That order has its own id, whose repeat gives its outcome.
