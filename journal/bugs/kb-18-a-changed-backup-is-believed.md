# kb-18: a backup that a stranger has changed is believed

**Found by** the project's own work, which listed it as a limit. A forged treasury key is now stopped. A changed record is still believed.

**Symptom.** A stranger puts its own treasury key into the backup of a store. After `recover --store-backup`, it can issue money.

**Cause.** A data folder has checksums, but nothing that only the bank could have made.

**Fix for the key.** `recover` takes a treasury key only if a running node or the operator's own folder knows it. Any other counts as replaced. The same test guards what a source saves of a backup's books,
or a second run without the backup would take the key from there.

**Cost.** After a restore from a vault that is older than the last `rotate treasury`, no treasury key works until that command is run again. `recover` says so.

**Why a changed record has no fix.** The folder is read when nothing else has its records. Take two runs in which every other copy is lost. In one, the bank spent coin A. In the other it spent coin B, and somebody then rewrote the backup to say A, with right checksums.
The backups are equal, and the first run must refuse A and clear B. So the second clears B again. The same goes for any other setting in the folder.

A signature would not end that. A store writes its folder unattended, so whoever takes its machine has the key, and folders of earlier releases have no signature and must still open.
This is the assumption in [the promises](../../docs/promises.md) that nobody forges a data folder or a backup. A removed node that no survivor remembers as removed is the same case.

**Tests.** `a_backup_into_which_a_stranger_put_its_treasury_key_issues_nothing` and `a_treasury_key_that_only_a_backup_has_is_not_taken_even_by_a_second_run`.
`a_backup_in_which_a_stranger_changed_a_record_makes_no_money` is expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Check a backup against the books.** Coins A and B have one value, so the totals are the same.
- **Have the operator sign each backup.** That stops whoever changes it later, but not whoever changed the disk first. Backups that exist have no signature.

**Verdict:** it stands. The case breaks an assumption that the promises state.
