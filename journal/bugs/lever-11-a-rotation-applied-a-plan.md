# lever-11, shift-14, relic-16: bundles were written from a plan that nobody had checked

**Found by** a tester of the operator's tools (a model).

**How it showed.** `rotate seed` moved the nodes to an archive that was never applied, so a restore lost confirmed spends (lever-11). `bundles` from
an old plan took the archive away (shift-14). In a folder without `machines/`, `apply` moved a named store to a new machine, and the old machine kept
its certificate (relic-16).

**Cause.** Only some commands compared the plan's archive and addresses with the log. A missing bundle counted as no objection.

**Fix.** Every command that writes bundles makes those checks, and all but `apply` and `bundles` refuse another archive. A node with a name of its own
gets a new address only if its bundle shows that it stays on its machine.

**Cost.** From a bare backup, such a move takes `tallow bundles` first.

**Test.** `crates/tallow/tests/operating/stale_folders.rs` runs each command from each kind of old folder, and twice at once.
`every_command_can_be_killed_and_run_again` interrupts them.
