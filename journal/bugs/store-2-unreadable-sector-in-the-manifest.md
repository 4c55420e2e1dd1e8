# store-2: one bad sector in the manifest, or in `seen`, kept a store down

**Found by** a tester of the stores (a model), who made reads of the manifest's last sector fail.

**How it showed.** The store exited at every start, though the other half of the file was whole. A manifest that had lost its last bytes was set aside whole.

**Cause.** Both files hold two copies, and were read in one call, whose error was fatal. The halves were found by the file's present length.

**Fix.** Both are read with `File::salvage`, as in [log-5](log-5-unreadable-sector-in-the-log.md). The second half's magic also shows where the first ends. A
run that cannot be opened for damage is like a missing one. Signers share the code of `seen`. A manifest or `seen` that cannot be opened still keeps the node down:
see [disks-1](disks-1-a-damaged-inode-keeps-a-node-down.md).

**Cost.** None.

**Tests.** `crates/roles/store/tests/cases/bad_sectors.rs`.
