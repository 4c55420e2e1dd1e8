# heir-4: after a rotation of certificates, nothing could reach the backups of replaced stores

- **Found by** a tester of the fixes of vault-4 to 6 (a model), on real processes.
- **How it showed.** `recover` advised an old copy of `admin/`, which the sequencers refuse. That advice came with the fix of vault-4, was never tried, and is gone.
- **Cause.** One run had to reach the sequencers and the old stores, and a removed machine cannot be given a bundle under today's authority.
- **Fix.** That of [heir-2](heir-2-a-remembered-removal-shuts-out-the-backup.md): the command reads the backup's files, which needs no certificate.
- **Cost.** None more.
- **Tests.** `a_replaced_stores_backup_is_enough_once_every_disk_is_lost`, and heir-2's on real processes. Both rotate the certificates first.
