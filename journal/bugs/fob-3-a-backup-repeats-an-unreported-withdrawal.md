# fob-3: a backup made an unreported withdrawal a second time

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** Run `withdraw 30 ACCOUNT` with no `--order`, and lose the melt's reply, so that it gives 4. Let a `receive` finish it, and take a backup.
The repeated `withdraw` in the backup made a second payout. In the original it makes none. `send` did the same.

**Cause.** A copy dropped its finished payments from the list of unreported ones, since the original may have reported them.

It is **open**.
