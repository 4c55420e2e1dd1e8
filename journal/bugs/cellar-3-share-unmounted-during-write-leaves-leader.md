# cellar-3: the log went on in a bare mount point

- **Found by** a tester of the archive (a model).
- **How it showed.** A share was unmounted during a write. The leader went on archiving to its own disk, and a restore lost confirmed spends at `at_risk = 0`.
- **Cause.** The unmount fell between the check of the last object and the creation of the next, which made the log's folders in the mount point. The place then looked damaged, and got a new chain.
- **Fix.** Only object 1 makes the log's folder. Any other write fails without it, and the next look finds the place empty. It costs nothing.
- **Rejected.** Guarding the key's folder, which a probe or a base may make too.
- **Test.** `a_log_does_not_go_on_in_a_bare_mount_point`.
