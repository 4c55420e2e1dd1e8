# winch-3: `upgrade` exited with 0 before its switch was archived

**Found by** a tester of the operator's tools (a model). It is **open**.

**How it showed.** Unmount the archive, and run `upgrade`. It exited with 0, though the manual says that a command does so only once its change is archived.

**Cause.** Other commands ask the leader how far the archive reaches. After a switch the leader may speak another wire version, and `upgrade` did not ask.
