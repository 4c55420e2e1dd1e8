# keep-3: the backup of a store that was still filling was called whole

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** `recover --store-backup` said that its records "are kept, so the real loss may be far smaller, or none". It had none, and 20 of 20 spends cleared again under the stated loss.
- **Cause.** The fix of bolt-2 looked only for slots that were damaged or withdrawn, and not for those that the store had never held.
- **Fix.** A backup that lacks any slot which its own view gives it is in `backups_damaged`, and is missed for those slots.
- **Cost.** None.
- **Test.** `the_backup_of_a_store_that_was_still_filling_is_not_called_whole`.
