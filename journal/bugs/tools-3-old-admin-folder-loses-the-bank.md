# tools-3: a second operator lost the bank once all first sequencers were replaced

**Found by** a tester of the operator's tools (a model), who gave a second operator each new `bank.toml`, but never a new `admin/`.

**How it showed.** `status` called the running bank down, and `freeze` could not reach it.

**Cause.** Commands dialled only the members in `admin/roster.json`. The plan has no ids, and a connection needs one.

**Fix.** A sequencer that only the plan names is asked for its id on its metrics port, as the vault's commands already did. Its certificate then has to prove that id.
To save the members that the leader shows would not help an operator who has run nothing in between, and `apply` reads that file as what its folder has agreed to.

**Cost.** None with a current `admin/`. Otherwise up to a second for each procedure, and the new sequencers' metrics must be in reach.

**Test.** `crates/tallow/tests/operating/old_folders.rs`.
