# wrench-1: `apply` from a second folder still lifts a limit that the first has set, without `--overwrite`

**Found by** a tester of the operator's commands (a model). It is **open**, and this is that tester's report.

**Rank:** 2, as trail-6. **Needs:** a command

**Promise:** docs/operating.md: "Nor does it undo terms or an archive that another folder has applied since the last recovery, unless you add `--overwrite`."

## Steps

Folder A applies `limits.issue = 1000000`. Folder B is sent that `bank.toml`, and `apply --dry-run` there shows no change. A then applies
`issue = 100`. B adds only a notice, and runs `apply`.

With `--recovered`, both folders have applied the first plan, a `recover` follows, and A lowers the limit *after* it.

## Got

B's `apply` exits with 0 and puts the limit back to 1000000 (it prints that line). `tallow issue 5000` then succeeds. Each of the two forms showed in 2 of 2 runs. The control of `--recovered` was not run.

## Cause

No fix caused it: that of trail-6 (8490e953) is incomplete. operate/drift.rs `refuse` takes a setting for stale only if the vault's record equals
the plan, and a missing or older record passes for an edit. A plan that was copied in has no record, since `--dry-run` and `check` save none.
`forget_after_recovery` drops the record even for changes that came after the recovery. The journal admits the second, but the manual neither.

## Control

If B ran a real `apply` of the copied plan, its later one is refused.

## A fix to try

Refuse any differing setting if the log's last change of terms or archive is one that this folder has not agreed with.

## Test

`known-bugs/wrench-1.py`.
