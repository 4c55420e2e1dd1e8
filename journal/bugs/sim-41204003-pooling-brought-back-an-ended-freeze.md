# sim-41204003: pooling brought back a freeze that had been ended

No release had it.

- **Found by** seed 41204003 with `--disaster lone-zone`, at 6da1c039.
- **How it showed.** A keyset was frozen, the bank was recovered without one zone, and the operator ended the freeze. Pooling that zone froze the keyset again, and its payments stopped.
- **Cause.** The freezes of all histories added up, even one from before they parted.
- **Fix.** A copy adds to the keysets only if its last change is one that the leading history lacks.
- **Limit.** A copy with any change of its own still brings all of its freezes. `recover` lists them.
- **Test.** `a_fork_brings_back_no_freeze_that_the_bank_has_seen_and_ended`.
