# hoist-3: `verify-archive` passed though `bank.toml` named an empty server

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Change `endpoint` in `bank.toml` to an empty server, as to check a copy, and run `verify-archive`. It exited with 0, and printed the same `s3://` address.
- **Cause.** It reads the archive that the vault last had, and never looked at the plan.
- **Fix.** None yet.
