# purse-4: a backup with an unfinished payment paid again, or said "not paid"

**Found by** a tester of the wallet (a model). Release 0.3.0 has it too.

**How it showed.** `pay` gave 4, the folder was backed up, and `pay` then made the token. With the backup put back, `settle` said "not paid" of a payment that was collected. Or `balance` made a second token, and
`settle` called that one "back". If the backup was copied over the folder, the second token's file replaced the first's, and with it the only record of locked coins.

**Cause.** A payment took its spent inputs only as a cause to scan, and chose others. And [shop-8](shop-8-a-backup-copied-over-the-folder.md)'s fix passed over the file of a deal that the state has open.

**Fix.** The bank [records each payment](../recorded-payments.md) and refuses a second token. That left a snapshot which saw no sign of its lost self saying "not paid", since only using up the name could tell.
The bank now looks names up, so a payment is called off only if its name is unused. If it is used, the wallet makes the same token again where that is derived, and otherwise says that a copy has made it.

**Tried before.** Letting a later file of the payment take its place, and calling a payment untraced in any wallet that had ever scanned. Both guessed, and both are gone.

**Cost.** One query. A payment that 0.3.0 or earlier made has no name, so the bank cannot tell of it.

**Test.** `a_snapshot_that_sees_no_sign_of_its_lost_self_does_not_say_that_it_has_not_paid`, `no_copy_makes_a_second_token_and_each_can_make_it_again`.
