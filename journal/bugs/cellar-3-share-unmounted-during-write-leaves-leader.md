# cellar-3: A share that is unmounted during a write leaves the leader archiving to its own disk, so a restore loses confirmed spends at `at_risk = 0`

**Found by** a tester of the fixes to the archive (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** one unmount under load (it hit at the 7th and the 27th try), and later the loss of the region

**Promise:** docs/backup.md: with `at_risk` 0, "Lost with the region" is "Nothing". The list of promises: one set of outputs for each serial. Also: a bucket that "is empty, as a mount point is without its share" is treated as down.

## Steps
1. Run a `file://` archive at `at_risk = 0`, with six clients.
2. `umount --lazy` the share on the leader's machine. (The script mounts it again until one falls within a write.)
3. Swap 10 coins. Lose the region, and restore from the share.

## Expected
The leader treats the place as down and hands over, as after the other unmounts.

## Got
The swaps get 200. The only alarm says "had a missing or damaged object; run `tallow verify-archive`", and by the code it ends after ten minutes. `verify-archive` exits with 0. `recover` says "worth at most 0". All 10 coins clear again. It showed in 2 runs of 2, on 1d43175d.

## Cause
The unmount falls between `has_tip` and `create` in `Archive::append`. `folder::create` makes KEY/log/... in the bare mount point, and writes object N there. The next look finds `tip.number != 0`, so it is not `Error::Emptied` (shipper/mod.rs) but damage, and the leader begins a new chain. In the script that is from genesis; with a trimmed log it would be incomplete, but commits would count on it all the same.

## Did a fix cause it?
No: the fix of ark-1 (86a1907a) is incomplete.

## Control
Without the unmount, no coin clears twice.

## A fix to try
Let `folder::create` make the KEY folder only for an operator's first object or probe, or work through a handle of the root. Treat a place with no object that this node knew as empty.

## Test

See its [known issue](../../README.md#known-issues).
