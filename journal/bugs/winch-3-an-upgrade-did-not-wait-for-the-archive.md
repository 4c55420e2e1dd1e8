# winch-3: `upgrade` exited with 0 before its switch was archived

**Found by** a tester of the operator's tools (a model).

**How it showed.** Unmount the archive, and run `upgrade`. It exited with 0, though the manual says that a command does so only once its change is archived.

**Cause.** Other commands ask the leader how far the archive reaches. After a switch the leader may speak another wire version, and `upgrade` did not ask.

**Fix.** It reads that from the leader's metrics, as it does the nodes' programs, and waits within its `--patience`.

**Cost.** An upgrade while the bucket is down takes effect, but exits with 1 unless the bucket returns in time.

**Test.** `an_upgrade_ends_only_once_its_switch_is_archived`.
