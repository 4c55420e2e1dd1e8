# hoist-3: `verify-archive` passed though `bank.toml` named an empty server

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Change `endpoint` in `bank.toml` to an empty server, as to check a copy, and run `verify-archive`. It exited with 0, and printed the same `s3://` address.
- **Cause.** It reads the archive that the vault last had, and never looked at the plan.
- **Fix.** It refuses a plan with another `url` or `endpoint`, as `recover` does. It still works without a valid plan, and does not compare `key_number`.
- **Cost.** None.
- **Test.** `no_archive_is_verified_in_place_of_the_one_in_the_plan`.
