# fob-7: a backup's `settle` made a withdrawal look like a theft

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** Take a backup, and run `withdraw 30 ACCOUNT`. In the backup, `settle ID` said "taken: 30 went to a spend that no invoice names". Its history said `withdrawn`.

**Cause.** A withdrawal that a scan has rebuilt lacks its destination, so it cannot ask for its quote and ends like a collected token.

**Fix.** `settle` says `withdrawn`, as the history and the merchant's server do, and that it cannot see a rejection. Nobody else had the token. It costs nothing.

**Test.** `a_backup_knows_its_originals_withdrawal_from_a_theft`.
