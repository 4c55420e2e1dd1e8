# commit-1: a wallet that keeps dying falls further behind with each life

**Found by** `tallow-sim 8 --market`, on the first build that had deposits and withdrawals in the market, where wallets die within 600 writes. No commit replays it.

**How it showed.** Stuck. One user had five `send` commands without ids under way. Each death left five payments to settle, and a life had too few commits for that. No money was at risk.

**Cause.** Each commit also saved redb's map of free pages, and synced twice, so that no crash would be followed by a read of the whole file. For a small file that read costs less than the care.

**Fix.** Only a file of over 8 MiB is committed that way.

**Later (kc-25).** A wallet that died often enough could still be given payments faster than it ended them. Since [kc-12](kc-9-what-only-a-lost-folder-knew.md), a payment is not saved until the earlier swaps of its coins have ended. The market's files are small, so its power cuts no longer fall within the larger commit.

**Test.** The market's seeds guard the fix. `a_wallet_that_keeps_dying_has_few_payments_under_way` guards the later one.
