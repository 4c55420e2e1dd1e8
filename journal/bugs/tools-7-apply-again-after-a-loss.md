# tools-7: after an accepted loss, a recent `apply` stalled when it was run again

**Found by** a tester of the operator's tools (a model), who restored backups from before a machine was added.

**How it showed.** `apply` waited for a store that was running, under the id that the lost history had given it.

**Cause, fix, cost and test.** Those of [operator-4](operator-4-replacement-cannot-be-taken-back.md): a name got a new id, and its process and data did not follow.
