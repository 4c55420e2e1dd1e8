# cellar-6: A machine that was down while archiving was stopped puts the archive back in the log, undoing a finished `apply`

**Found by** a tester of the fixes to the archive (a model). It is **open**, and this is that tester's report.

**Rank:** 4. **Needs:** a command, and one machine down meanwhile

**Promise:** `apply` exited with 0 and "The bank matches bank.toml"; shipper/place.rs: "Only the log says where the archive is".

## Steps
1. Stop machine c. Set `archive = "none"`, and run `tallow apply`.
2. Start c with the bundle that it has, and let it lead for a moment.
3. Copy machines/ everywhere.

## Expected
The bank has no archive, and `status` is green.

## Got
c writes 11 more objects to the archive that was left, and the log names it again. With the applied bundles everywhere, `status` exits with 1: sequencers and stores say that their bundles lack the bank's archive, and that the core system waits. I did not test that wait; `tallow issue` still works. It showed in 2 runs of 2, on 1d43175d.

## Cause
`adoption` (sequencer/src/shipper/place.rs) takes up the leader's archive whenever the log names none, even after `SetArchive(None)`, and even if its last object says that it was left.

## Did a fix cause it?
No: release 0.5.0 does the same.

## Control
With the new bundle on c before it starts, `status` is green.

## A fix to try
Adopt only if the log has never had a `SetArchive`.

## Test

`known-bugs/cellar-6.py`.
