# ebb-7: the log's last objects vanished, and a restore lost nothing by its own account

- **Found by** a tester (a model). It is the rest of [crypt-2](crypt-2-a-log-without-its-end-passed-for-whole.md).
- **How it showed.** At `at_risk = 0`, the objects with the last 20 spends were deleted. `verify-archive` and `recover --archive-is-current` exited with 0, and all 20 coins cleared again.
- **Cause.** Only the names of bases and scrubs showed that the log had gone further, and those can be half a day old.
- **Fix.** After an object with anything but the time, the leader seals the mark of its last entry under `ends/`, at most every 250 ms. A restore that finds a later mark than the log's last refuses, as for any missing object.
- **Not chosen.** A mark before each commit: written after the object it adds a round trip to every payment, and written beside it, a crash can leave a mark of an object that never was. One mark that is replaced each time: it leaves four delete markers a second in a versioned bucket, in the one folder that a restore must list.
- **Cost.** Up to four more uploads of about 100 bytes a second, and as many removals. That doubles the calls of a busy bank without `at_risk`. An idle bank has none.
- **What stays.** The objects of the last 250 ms and one upload have no mark yet. And a bucket that goes back as a whole loses its marks too. What is left is then, byte for byte, the archive of a bank that stopped earlier, so [only the operator can tell](relic-14-a-whole-restore-reports-a-loss.md), by the time that `recover` prints.
- **Tests.** `a_restore_refuses_a_log_that_has_lost_a_spend_at_its_end`, and `the_leaders_mark_shows_that_the_last_objects_are_missing_until_their_entries_are_written_again`. The simulator's bucket now loses the log's end.
