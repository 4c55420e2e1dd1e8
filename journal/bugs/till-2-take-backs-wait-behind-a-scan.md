# till-2: uncollected tokens expired behind an unanswered scan

**Found by** a tester of the fixes to the wallet (a model), who moved a wallet with 120 collected but unsettled tokens and 8 uncollected ones, and let no restore be answered.

**How it showed.** `balance` ran through the last tenth of the coins' life and took nothing back. 2,048 expired. No release has this bug.

**Cause.** Two fixes met. That of clients-3 keeps a collected payment open until the scan can say whether a lost copy took it back. That of clients-12 takes back 32
payments at a time, and counted those.

**Fix.** A payment that asks the bank nothing takes none of the 32 places.

**Cost.** During such a scan every overdue payment that was collected stays in the state file, which each step saves.

**Test.** `collected_payments_hold_up_no_take_back_beside_a_scan`.
