# purse-4: a backup with an unfinished payment paid again, or said "not paid" (partly open)

**Found by** a tester of the wallet (a model). Release 0.3.0 has it too.

**How it showed.** `pay` gave 4, the folder was backed up, and `pay` then made the token. With the backup put back, `settle` said "not paid" of a payment that was collected. Or `balance` made a second token, and
`settle` called that one "back". If the backup was copied over the folder, the second token's file replaced the first's, and with it the only record of locked coins.

**Cause.** A payment took its spent inputs only as a cause to scan, and chose others. And [shop-8](shop-8-a-backup-copied-over-the-folder.md)'s fix passed over the file of a deal that the state has open.

**Fix.** Both rules apply when the payment next moves, so it has no swap in doubt, and a swap that the backup saved is sent first.

- A later file of the payment takes its place. The scan leaves that file's coins alone.
- `rescan` marks each payment without a token. One goes on only if all the inputs that it had are seen unspent. Otherwise it closes as "untraced", which claims nothing.

**Weighed.** A plain token could be found again among the scanned counters, by its inputs' `spent_by`. A locked one could not, so the new answer would still be needed.

**Second fix.** A snapshot that is not rescanned looks the same as a wallet that began the payment after a rollback, which must choose other coins. So the bank now [records each payment](../recorded-payments.md), and
refuses a second token. A payment that is called off is "untraced" if the wallet has scanned since it began, which spent inputs make it do.

**What stays open.** A snapshot that sees no sign of its lost self still says "not paid": of a false start, or of a payment whose inputs the lost wallet left unspent. Only using up the payment's name would
tell, and that takes a swap, a fee, and a coin that is not frozen, which such a wallet may lack.

**Cost.** A payment that 0.3.0 or earlier began can be called untraced though the lost wallet never made it: if that spent the inputs otherwise, or they were stale or not yet chosen. It then needs a new invoice. `Closing` has a new variant.

**Tests.** `crates/clients/wallet/tests/wallet/unfinished.rs`, of which three failed first. Two in `restoring.rs` had expected the balance after the second payment, and now expect it not to be made.
Expected to fail: `a_snapshot_that_sees_no_sign_of_its_lost_self_does_not_say_that_it_has_not_paid`.
