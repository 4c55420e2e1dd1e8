# trail-6: an old plan put the archive back under its stolen key, and lifted the limits

**Found by** a tester of the open leads (a model).

**How it showed.** After a theft, one operator raised `key_number` and set limits. Another added a notice to the plan from before, and `apply` undid
all of it.

**Cause.** `apply` took every difference from the bank for an edit.

**Fix.** The log keeps the lowest `key_number` that is allowed. The vault keeps each setting as it was when its plan and the bank last agreed, and
`apply` refuses to change one that the plan has not edited since, unless it is given `--overwrite`.

**Turned down.** Comparing the log's version with the roster's: `bundles` and `rotate` bring the roster up to date, and leave the plan old.

**Cost.** A new kind of entry. A folder of 0.5.0, or of a bank that has been recovered since, has no record until its next command. An old file that
is put into the folder which applied the newer one passes for an edit, but for the key.

**Test.** `crates/tallow/tests/operating/stale_folders.rs`. The finder's script was run again with the vault as the loot, since `admin/` no longer has the key.
