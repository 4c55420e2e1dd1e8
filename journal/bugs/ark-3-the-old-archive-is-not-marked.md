# ark-3, ark-4, ark-5, ark-16, shift-1, relic-7: a move leaves the old archive unmarked

**Found by** testers (models).

**How it showed.** After a change of `endpoint`, a corrected `url`, or an `apply` without the share or without `admin/`, a restore from the old plan honoured spent coins. Stores could stay on the old archive unnoticed (ark-16).

**Cause.** One file in `admin/` remembered the former archive, and the operator's computer marked it afterwards.

**Fix.** The log says that the bank is moving, and the leader says so in the old place before any bundle changes. The log names the new place, with its endpoint, once every sequencer and store sees a log there. `archive-former.json` is gone.

**Cost.** A field in the ledger. The core system waits during a move, and `bundles` no longer moves the archive of a running bank.

**Test.** `the_leader_begins_another_place_only_once_the_old_one_says_that_the_bank_is_leaving`, `the_old_archive_is_marked_after_a_mistyped_url_and_from_a_folder_that_never_knew_it`, `a_store_whose_bundle_names_the_old_archive_raises_an_alarm`.
