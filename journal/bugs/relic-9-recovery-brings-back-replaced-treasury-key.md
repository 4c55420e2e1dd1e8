# relic-9: A recovery brings back a replaced treasury key and ends the new one, if `admin/` has followed a fork

**Found by** a tester of recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (every disk restored, and a wrong `--disks-are-current`), with two operators' folders

**Promise:** docs/security.md: the remedy for a stolen `treasury/` is "Rotate the treasury key". This is row kb-31.

## Steps

1. Back up every disk, and copy the operator's folder.
2. Run `rotate treasury`, swap a coin, and keep the sequencers' folders.
3. Restore the backups. From the copied folder, say `--disks-are-current`, and later run `pause payouts` and `resume payouts`.
4. From there, give the kept folders to `recover --accept-loss 0`.

## Expected

The history that replaced the key leads, so the old key stays dead.

## Got

That history does lead. But `recover` says that it "lacks these changes, which a recovery keeps: the treasury's key is replaced". A note of the replaced key for 1,048,576 then gets 200, and one of the new key 400, in 3 runs of 3.

## Cause

crates/roles/admin/src/recover/choose/views.rs:42 checks that a donor knows the lead's last change, and adds the view of `admin/` unchecked. Line 45 takes its higher position for a later time, though it is on another fork. Line 16 counts it as sure. crates/roles/admin/src/recover/plan/amend.rs:92 takes terms, operators and the feed key from the same view.

## Control

Step 3 has no `pause` or `resume`, so the fork's view is the lower. The replaced key gets 400, and the new one 200.

## A fix to try

Use the folder's view only if its mark follows the lead's last change. Keep replaced keys in the ledger, and let no amendment name one.

## Test

`known-bugs/relic-9.py`.
