# plumb-1: `recover` said to try again when the archive was incomplete

**Found by** the last check of 0.7.0, which lost the sequencers' disks during the second part of a restore with `--newest-first`. It is fixed. No answer was wrong.

**Cause.** `recover` gave advice only for a damaged object, and took every other failure of the archive for a passing one. But only a running bank can complete an archive, so no second run could succeed.

**Fix.** The message names the two ways on: a store that has the records, or `--skip-damaged-objects`.

**Test.** `a_recovery_that_an_incomplete_archive_holds_up_names_the_way_on`.
