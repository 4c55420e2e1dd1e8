# fob-3: a backup made an unreported withdrawal a second time

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** Run `withdraw 30 ACCOUNT` with no `--order`, and lose the melt's reply, so that it gives 4. Let a `receive` finish it, and take a backup.
The repeated `withdraw` in the backup made a second payout. In the original it makes none. `send` did the same.

**Cause.** A copy dropped its finished payments from the list of unreported ones, since the original may have reported them.

**Fix.** It keeps them, and a command on the same terms says `untraced` until `balance` or `settle` has shown the first. To resume it would be wrong too, if the original had reported it.

**Cost.** Until then, another payment on those terms needs `--order`.

**Test.** `a_backup_does_not_repeat_a_withdrawal_that_may_be_unreported`.
