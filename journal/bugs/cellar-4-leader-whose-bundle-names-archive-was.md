# cellar-4: A leader whose bundle names an archive that was given up confirms spends against it, while its alarm says that they wait, so a restore at `at_risk = 0` loses them

**Found by** a tester of the fixes to the archive (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** a machine that is down while an unreachable bucket is given up, the return of both, and the loss of the region

**Promise:** docs/backup.md: with `at_risk` 0, "Lost with the region" is "Nothing". The list of promises: one set of outputs for each serial.

## Steps
1. At `at_risk = 0`, stop machine c. The bucket goes down.
2. Follow "Giving it up": a new `url`, `bundles --without archive`, copy to a and b, `apply`. It exits with 0.
3. The old bucket comes back, and nobody has deleted it yet. Start c with the bundle that it has, and let it lead.
4. Swap 10 coins. Lose the region, and restore from the NEW archive.

## Expected
c hands over, since the log names another archive. Its alarm says "payments past `at_risk` wait while it leads".

## Got
The swaps get 200 at once, and c keeps the lead. `status` exits with 1 with that alarm, and shows nothing behind. `recover` says "worth at most 0". All 10 coins clear again. This is not kb-11: the restore uses the right plan. It showed in 2 runs of 2, on 1d43175d.

## Cause
`has_left` (shipper/place.rs) needs `is_abandoned` as well as `is_misplaced`, and a place that was given up is never marked. So `note_archived` releases commits, the leader is never late, and it never hands over.

## Did a fix cause it?
It is a gap in the rules of 8afbb8bf.

## Control
With the new bundle on c before it starts, no coin clears twice.

## A fix to try
Count on a misplaced archive only if this generation was restored from it and no `SetArchive` has followed.

## Test

`known-bugs/cellar-4.py`.
