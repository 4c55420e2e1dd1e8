# shift-2, shift-3, shift-4, shift-19, shift-20: a node guessed which program to run

**Found by** a tester of the operator's tools (a model).

**How it showed.** A zone that had been down ran a program whose upgrade was called off (shift-2). One machine that was tried on a failed release drew
the rest onto it (shift-4). Another build of the old release ran on the new one's data after a restart (shift-3), or never switched (shift-19). A
build that was installed by hand was passed over in silence (shift-20).

**Cause.** A switch listed the hashes to leave, and any other program passed for a later one. A peer's newer wire version passed for a switch, to any
staged program of that version.

**Fix.** A switch names one program and its release, and a peer of another wire version sends it in its greeting. No older release starts on the data.
`status` shows what each node runs, and raises an alarm for one that lags. See [the decision](../which-program-a-node-runs.md).

**Cost.** A new kind of entry. After an upgrade, another build of the same version takes `upgrade` too, and a node logs an error when it passes one
over.

**Test.** `crates/tallow/tests/operating/upgrade/programs.rs`, and the table of `choose` in `crates/tallow/src/node/upgrade.rs`.
