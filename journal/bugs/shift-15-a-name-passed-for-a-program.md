# shift-15, shift-23, field-4: a file's name passed for the program

**Found by** a tester of the operator's tools (a model).

**How it showed.** An upgrade to a launcher script left every node in an endless loop (shift-15). `rotate seed` restarted every signer on a release
that was only installed (shift-23). Once the old release's folder was deleted, `tallow start` could start no node again (field-4).

**Cause.** The check never asked which program had answered, and restarts went by a path.

**Fix.** The check prints its own fingerprint. A signer restarts on the file that it runs, and the supervisor does so if the installed file is gone.

**Test.** `a_program_that_fails_its_check_on_any_node_is_never_switched_to`, and `crates/tallow/tests/operating/upgrade/programs.rs`.
