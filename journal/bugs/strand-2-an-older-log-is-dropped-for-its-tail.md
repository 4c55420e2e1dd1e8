# strand-2: an older log was dropped for its last entry (open)

- **Found by** a tester of recovery's fixes (a model). It is what the fix of [keep-5](keep-5-an-older-log-gave-nothing.md) left.
- **How it showed.** A cut-off leader's log held 20 confirmed spends and one that never committed. After a recovery, and the loss of every store, it met a peer of the later generation. `recover` took nothing from it,
  and the 20 cleared again under the stated loss. With the later log started last, the stores replayed all of them.
- **Cause,** by reading. A lot ends at the log's head or at its last commit. This log names no commit, and the chosen history lacks its head.
- **No fix was tried,** for lack of time to run the seeds again. The log could report the last commit that it knew before it entered the generation.
- **Test.** `an_older_log_gives_its_spends_though_its_last_entry_never_committed`, which is expected to fail.
