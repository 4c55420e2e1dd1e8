# stub-5: after a freeze, a backup says "not paid" of a collected payment

**Found by** a tester of the wallet's fixes (a model), on real processes. **Open.**

**How it showed.** `pay` gave 4, and the folder was backed up. The keyset of its inputs was frozen, and the wallet made the token from other money. In the backup, `settle` said "not paid".

**Cause.** Since [purse-4](purse-4-a-backup-with-an-unfinished-payment.md), a copy takes unspent inputs for proof that the lost wallet made no token. But a payment chooses others if its inputs are frozen, or by reading expired, and leaves the first unspent.

**Not fixed.** No fix was tried. A copy could withhold its verdict while an input is frozen, but after a thaw nothing shows that it was.

**Test.** `a_backup_whose_inputs_were_frozen_does_not_say_that_it_has_not_paid`, which is expected to fail.
