# cellar-5: While the first store lacks its share, nobody scrubs the archive, so it cannot restore while `status` is green and calls it complete

**Found by** a tester of the fixes to the archive (a model). It is **open**, and this is that tester's report.

**Rank:** 3. **Needs:** one store without its mount, and damaged objects

**Promise:** docs/backup.md: a damaged older object is found "within a day", or once for each base; an empty mount point raises the alarm.

## Steps
1. Run a `file://` archive with `base_every = "10s"`.
2. Restart a-store without the mount, as on a machine of its own.
3. Damage each base that the others write, for 55 s.

## Expected
a-store raises the alarm, and some store finds the damage.

## Got
No note of damage for either range. `status` exits with 0: complete, no alarm. `verify-archive` says that 0.0% of the keys are sure of their records. It showed in 2 runs of 2, on 1d43175d.

## Cause
store/src/exporter.rs: only a range's first replica scrubs (`tends`), and a-store is first in both ranges. A store takes an empty place for a good look, so `alarm` is silent: ark-1's rule is only in the sequencer. The other stores still prune after each base that they write, checking only manifests and listings, so what is sound goes in favour of bases that nobody reads.

## Did a fix cause it?
It is a gap in the new scrub (404ebc3b, kb-12).

## Control
With the share mounted, the scrub finds the damage within seconds.

## A fix to try
Raise the alarm if the log names the archive and `seen` is none. Let the other replicas take the scrub over by rank, as they do bases; that also covers a first replica that is down.

## Test

`known-bugs/cellar-5.py`.
