# operator-15: `rotate certificates --at-once` needed the key that it exists to do without

**Found by** a tester of the operator's tools (a model), with a vault whose list named an authority whose key the backup had missed.

**Cause.** The command first asks the log, if it can, and the failure to make a certificate for that was fatal.

**Fix.** It asks only if it has the key. The nodes' metrics still guard against an old vault. It costs nothing.

**Test.** `at_once_needs_no_key_of_the_authority_that_the_vault_lists`, in `crates/tallow/tests/operating/rotations.rs`.
