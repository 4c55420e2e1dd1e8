# wrench-1: `apply` from an older plan lifted a limit

**Found by** a tester of the operator's commands (a model).

**How it showed.** Folder B was sent folder A's `bank.toml`. A then lowered `limits.issue`, and B's next `apply` put it back. The same
happened to any folder after a recovery.

**Cause.** The fix of trail-6 called a setting stale only if the vault's record equalled the plan. A missing or older record passed for an edit.

**Fix.** A setting is stale if the record differs from the bank, whatever the plan says. Only an `apply` that goes ahead forgets a record.
And raising or removing any limit, `at_risk` too, always takes `--overwrite`.

**Turned down.** Letting a folder lift a limit that it had set itself. An old file that is put back into the newest folder looks just like that.

**Cost.** A script that raises a limit must add the flag. A folder with no record can still undo a name, fee, schedule or
archive, and prints each such change.

**Tests.** `a_plan_that_was_sent_to_another_folder_undoes_nothing_that_was_applied_since`. Two older tests lift a limit, and now give the flag.
