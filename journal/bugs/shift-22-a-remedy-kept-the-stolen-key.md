# shift-22, trail-7: a remedy for a theft kept the stolen key

**Found by** a tester of the operator's tools (a model).

**How it showed.** After an interrupted `rotate treasury`, the next one exited with 0 and a thief's copy went on issuing money. After an unfinished
`rotate seed`, `revoke` exited with 0 and kept the stolen seed.

**Cause.** Each took up a key that existed before it began.

**Fix.** A rotation of the treasury's or the feeds' key first finishes the interrupted one, and then makes a fresh key. `revoke` refuses if the log
has never used the vault's newest seed, or if the active epoch is frozen.

**Cost.** Sometimes one more `rotate seed`.

**Test.** `crates/tallow/tests/operating/remedies.rs`
