# kb-18: a backup that a stranger has changed is believed

**Found by** the project's own work, which listed it as a limit. It is **open**.

**Symptom.** A stranger puts its own treasury key into the backup of a store. After `recover --store-backup`, it can issue money.

**Cause.** A data folder has checksums, but nothing that only the bank could have made.

**Why it is not fixed.** The folder is read when nothing else has its records, so there is no copy to compare it with. A store must write its folder unattended, so the thief of its machine has any key that could sign it.
The same holds for a removed node that no survivor remembers as removed: it looks just like a member.

A signature would stop someone who can change the backup but lacks the store's bundle. It would have to cover every block, and folders of earlier releases, which must still open, have none. A stranger could write one of those.
It was not tried.

**Test.** `a_backup_into_which_a_stranger_put_its_treasury_key_issues_nothing`, which is marked.
