# relic-18: `recover` did not mention a backup that a store had set aside

**Found by** a tester of the admitted limits (a model).

**How it showed.** A store was started on the backup of an earlier node of its name, and moved that into `removed-2/`. Given the data folder,
`recover` said that it held no checkpoint. The operator accepted a loss, and eight coins cleared again.

**Cause.** `--store-backup` looked at no folder within the one that it was given.

**Fix.** It refuses a folder with a `removed-ID/` that is not given too, and names that. It does not read it unasked, since a removed node's
machine may have been a thief's.

**Cost.** One more refusal.

**Test.** `a_backup_that_a_store_has_set_aside_is_named`.
