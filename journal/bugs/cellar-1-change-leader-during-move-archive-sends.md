# cellar-1: A change of leader during a move of the archive sends confirmed spends to the old one, so a restore from the new one loses them at `at_risk = 0`

**Found by** a tester of the fixes to the archive (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** a move, a change of leader while machines/ is half copied, and the loss of the region before the copy ends

**Promise:** docs/backup.md: with `at_risk` 0, "Lost with the region" is "Nothing". The list of promises: one set of outputs for each serial.

## Steps
1. At `at_risk = 0`, change `url` and run `tallow apply`.
2. Copy machines/ to the leader's machine first. It begins the new archive.
3. Restart that sequencer, so that one with the old bundle leads. Swap 10 coins.
4. Lose the region, and restore with the present bank.toml.

## Expected
The swaps wait, or the restore refuses the new archive, or it reads both.

## Got
The swaps get 200. `verify-archive` and `recover --accept-loss 0` exit with 0, and say nothing of a move or of the old archive. All 10 coins clear again. Only the note "at most 0" is left out; the rest reads like any restore. It showed in 2 runs of 2, on 1d43175d.

## Cause
The old place says that it is left, but `has_left` (sequencer/src/shipper/place.rs) is false until `SetArchive`, so commits still count on it. `ArchiveDonor::open` refuses the old place, which has the spends, and sends the operator to the new one, which it accepts though its books have `next_archive` set. Only `loss_bound` looks at that.

## Did a fix cause it?
It is a gap in the new move (8afbb8bf, ark-3).

## Control
With machines/ copied everywhere before the same change of leader, no coin clears twice.

## A fix to try
Let no commit count on the new place before `SetArchive`, or log the first use of it and count on the old one no more. Make `recover` and `verify-archive` refuse an archive whose books are in a move, unless both places are read.

## Test

`known-bugs/cellar-1.py`.
