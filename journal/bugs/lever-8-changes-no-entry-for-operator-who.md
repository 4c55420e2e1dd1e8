# lever-8: `changes` has no entry for an operator who called the disks current

**Found by** a tester of the operator's tools (a model). It is **open**, and this is that tester's report.

**Rank:** 4. **Needs:** a command

**Promise:** docs/operating.md: `changes` "says who made each of the last 1,000 changes. A recovery is one of them". CHANGELOG: "An operator's own can end a power cut, and `tallow changes` says who did what".

## Steps

Cut the power. As ann, run `recover --disks-are-current`. Run `changes`.

## Got

Nothing names ann or the recovery, though a wrong word there lets spent coins clear.

The script showed it in 2 of 2 runs, at ba67b18d.

## Cause

roles/sequencer/src/sequencer.rs:318 writes no attribution.

## Control

Her `pause` is listed.

## A fix to try

Have the next leader log who gave the word.

## Test

`known-bugs/lever-8.py`.
