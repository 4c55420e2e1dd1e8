# relic-22: A deposit number is given out twice, and after the recovery a reader still never sees the second deposit

**Found by** a tester of recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (every disk restored, and a wrong `--disks-are-current`), with two copies of `treasury/`

**Promise:** docs/treasury.md: "a number never changes its meaning". This is row kb-23.

## Steps

1. Back up every disk. From one `treasury/`, report deposit A, and read it as number 1.
2. Restore the backups, and say `--disks-are-current`. From another `treasury/`, report deposit B.
3. The first folder's mark now stops the bank. Accept the loss, report both deposits again, and run `resume-mints`.
4. The reader resumes after 1.

## Expected

The reader meets B, under a new number if need be.

## Got

B keeps number 1. The reader is told that the numbers from 2 are missing, meets A again, and never meets B, in 3 runs of 3. Payouts have a doubtful list for this case, and deposits have none.

## Cause

crates/roles/admin/src/recover/choose/histories.rs:112 renumbers only the deposits of an uncommitted tail. Here the recovery has a mark that its history lacks, and so could tell that later deposits may have taken used numbers.

## Control

The loss is accepted before B is reported. B gets a new number, and the reader meets it.

## A fix to try

Keep the last deposit's number with each term's opening. At a loss, renumber every deposit since the last term that the lacked mark shares.

## Test

`known-bugs/relic-22.py`.
