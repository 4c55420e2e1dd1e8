# cellar-2: A move to a share that one sequencer has not mounted ends with 0, and that leader archives to its own disk with a green `status`, so a restore loses confirmed spends

**Found by** a tester of the fixes to the archive (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** one missing mount during a move, changes of leader, and at any later time the loss of the region

**Promise:** docs/backup.md: with `at_risk` 0, "Lost with the region" is "Nothing". The list of promises: one set of outputs for each serial.

## Steps
1. At `at_risk = 0`, move the archive to a `file://` mount point. The leader, c-sequencer, lacks the mount; all stores have it.
2. `apply` waits for the other nodes. Restart c-sequencer. `apply` exits with 0.
3. Let c lead again. Swap 10 coins, and wait 12 s.
4. Lose the region, and restore from the share.

## Expected
`apply` names c, and c raises the alarm and hands over.

## Got
`status` exits with 0, with no alarm. `verify-archive` exits with 0. `recover` says "worth at most 0". All 10 coins clear again. While it waited, `apply` blamed the nodes that had the share. It showed in 2 runs of 2, on 1d43175d.

## Cause
During a move `may_be_empty` lets every leader begin a chain in whatever it sees. Two leaders begin two places. `SetArchive` (admin/src/archive.rs) asks only that each node sees some log. From then on neither place is empty, and no follower minds that its archive stands still.

## Did a fix cause it?
No: the fix of ark-1 (86a1907a, 8afbb8bf) is incomplete.

## Control
With the share mounted on c too, no coin clears twice.

## A fix to try
Have `apply` write the first object, as `begin_anew` does, and let no leader begin an empty place. Let followers raise an alarm if their archive lags what the leader has shipped.

## Test

`known-bugs/cellar-2.py`.
