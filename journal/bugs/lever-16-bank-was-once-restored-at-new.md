# lever-16: A bank that was once restored at new addresses cannot be restored in place, and `recover` then calls sound records lost

**Found by** a tester of the operator's tools (a model). It is **open**, and this is that tester's report.

**Rank:** 3. **Needs:** several faults

**Promise:** docs/backup.md, "Restoring" (K23, K25); docs/recovery.md: `recover` is safe to repeat (R11).

## Steps

Restore at new addresses, run `apply`, and back up. Lose every disk, and restore on the same machines.

## Got

`recover` gives up "waiting for a store of each range". The next run says that "the records of some spends are lost", and demands `--accept-loss 64`, which is all that was ever spent. The archive is sound. No payment clears.

The script showed it in 2 of 2 runs, at ba67b18d.

## Cause

Most likely lever-3's: with no `routes`, empty stores dial the addresses of the genesis.

## Control

At a third set of addresses it restores.

## A fix to try

As for lever-3. Also, stores that cannot reach a log should not count as a loss.

## Test

See its [known issue](../../README.md#known-issues).
