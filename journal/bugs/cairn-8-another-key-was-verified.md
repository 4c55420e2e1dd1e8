# cairn-8: `verify-archive` passed for a `key_number` under which nothing was archived

- **Found by** a tester (a model), who raised `key_number` and forgot `apply`.
- **How it showed.** It read the archive of the old key, and exited with 0. A restore from that `bank.toml` found nothing.
- **Cause.** It compared the plan's place with the vault's, and not its key.
- **Fix.** It and `recover` compare the key too.
- **Test.** `no_archive_is_verified_in_place_of_the_one_in_the_plan`.
