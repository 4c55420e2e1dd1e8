# heir-2: the backup of a replaced store was not used if any disk remembered the removal

- **Found by** a tester of the fixes of vault-4 to 6 (a model), on real processes.
- **How it showed.** New stores lost their disks, and only their predecessors were backed up. The sequencers kept theirs. Every coin that was ever spent could clear again, under the stated loss.
- **Cause.** The only way to a store's records was through its certificate, and every node that follows the chosen history refuses that for good. Once no disk listed the store, it was not even asked.
- **Fix.** `recover --store-backup FOLDER` reads the store's files itself, and changes none. The backup counts as that store's answer, so its books go on if they are the furthest. It is never a source. The sources
  [glean](../gleaning.md) it through the command, if it is of the chosen history. Naming the folder is the operator's word: no revocation is lifted, and a revoked machine that answers adds nothing.
- **Also.** A removed store that answered could pass for one that serves its range, so that `recover` took a stopped bank for a running one. Only members count now.
- **Turned down.** The first plan was to have the order to glean lift a donor's revocation. That lets a stolen certificate talk to a store, needs the old machine and its address, and does not mend [heir-4](heir-4-no-folder-reaches-both.md).
- **Cost.** The folder must be where the command runs, and the records pass through it, a megabyte for each round trip. The stated loss is what it would be without the backup, since nothing can count what a union lacks.
- **Tests.** `a_replaced_stores_backup_is_used_though_every_log_remembers_its_removal`, on real processes. The marked test, `the_backup_of_a_replaced_store_is_used_though_a_log_remembers_its_removal`, now gives the operator's word,
  and `a_replaced_store_that_cannot_be_used_is_named_and_its_value_asked_for` shows that nothing is taken without it. The simulator's operator gives no backups.
