# crate-3: `recover` never asked replaced machines that were not the bank's first

- **Found by** a tester of recovery (a model), on real processes.
- **How it showed.** A bank's second set of machines ran from their backups, and its third on empty disks. `recover` said that every disk was empty, and every spent coin cleared again.
- **Cause.** Nothing kept the address of a removed node. The founders were asked only because an empty disk lists them.
- **Fix.** `admin/seen.json` keeps the members that it has seen leave. `recover` asks one of those only if history is lost and no node that answers has seen its removal, so a stolen machine has no say in any other recovery.
  A store among them that is silent is named as missed.
- **Left.** A folder knows only the members that it has seen, and earlier releases kept none. `--store-backup` needs no such memory, and the backup's own list then has the rest asked.
- **Cost.** Such a recovery takes 3 s more.
- **Tests.** `a_removed_store_that_only_the_folder_knows_of_is_asked_once_history_is_lost` and `the_folder_remembers_the_members_that_it_has_seen_leave`. The tester's script passes.
