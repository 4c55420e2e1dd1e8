# relic-23: `resume-mints` lets a cancelled deposit be minted, though the cancellation's note lies beside it

**Found by** a tester of recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (every disk restored), and an operator who resumes mints too early

**Promise:** docs/promises.md: "A paid deposit can be minted or cancelled once". This is row kb-23.

## Steps

1. Report a deposit of 1,024, and back up every disk.
2. Run `treasury cancel`, which notes it in `treasury/cancelled/`.
3. Restore the backups. In the same folder, run `recover --accept-loss 0` and then `resume-mints`, skipping the core system's step.
4. Mint the deposit.

## Expected

`resume-mints` repeats the noted cancellation, or refuses while the bank lacks it.

## Got

It says "Deposits can be minted", and the mint gets 200, in 3 runs of 3. The core system was free to return that payment after step 2.

## Cause

crates/tallow/src/operate/mints.rs:22 ends the hold on the operator's word alone. Nothing shows that the core system has even called since the loss, and the notes are read only ahead of a repeated report.

## Control

`treasury cancel --again` comes first, and the mint is refused.

## A fix to try

Have `resume-mints` repeat what `treasury/cancelled/` and `treasury/rejected/` hold, if they are beside it. Otherwise ask for the treasury's signature on the hold's id.

## Test

`known-bugs/relic-23.py`.
