# mount-1: a write made the archive's missing folder again

No release had it.

- **Found by** the chaos scenario `at-risk` at 6da1c039, with seed 3154710782, on a busy machine.
- **How it showed.** The folder of a `file://` archive was moved away. With `at_risk = 0`, 1,467 payments cleared all the same, into a new folder at the old path. The alarm `archive` was raised.
- **Cause.** Each call checked that the folder existed, and then `object_store` made any missing parents. The folder went between the two.
- **Fix.** Objects in a folder are created by 25 lines of our own, which make only the folders below it. A second check after the write would have left the new folder for the next.
- **Limit.** An empty mount point is still a folder. The manual says to name one below it.
- **Test.** `it_makes_the_folders_below_the_root_but_never_the_root`. The race itself has only the scenario.
