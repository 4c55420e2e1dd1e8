# glean-4: a recovery gleans all but the logs' last write

**Open.**

- **Found by** a tester of the new recovery (a model), on real processes.
- **How it shows.** The power fails everywhere, and the stores go back to before the logs begin. Under the accepted loss, 19 of 20 spends are kept, and the last clears again. Before gleaning all 20 did.
- **Cause.** A sequencer feeds only what it knows to be committed, and a commit reaches its disk only with the next write. The chosen history includes that tail.
- **The fix to try.** Let a fenced sequencer feed its tail on the gleaning stream, up to the mark that the lot names. It has not been tried.
- **Test.** `a_source_takes_a_logs_entries_past_its_last_known_commit`, expected to fail.
