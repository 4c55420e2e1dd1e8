# operator-15: `rotate certificates --at-once` fails without the key that it is meant to replace

**Found by** a tester of the operator's tools (a model).

**How it shows.** A restored vault had the current list of authorities, but not the newest one's key. The command refused, and the manual gives no
other way on.

**Cause.** It first asks the log with a certificate from the vault's present authority, and passes on the error if none can be made.

**It is open.** No fix has been tried.

**Test.** `at_once_needs_no_key_of_the_authority_that_the_vault_lists`, in `crates/tallow/tests/operating/rotations.rs`, is marked as expected to
fail. It runs on real processes.
