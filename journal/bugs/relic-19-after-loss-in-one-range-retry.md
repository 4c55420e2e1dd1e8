# relic-19: After a loss in one range, a retry gets 200 while its coins stay unspent, or 11003 for its own outputs

**Found by** a tester of recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (every log lost, and one range's stores restored), and an accepted loss

**Promise:** docs/promises.md: "a retry gets the same bytes"; "no answer shows half of a spend". This is row kb-22.

## Steps

1. With two stores in each zone, back up the stores. Make one swap of 16 coins, and 32 of one coin.
2. Lose every log, restore the second range's stores, and accept the loss.
3. Repeat each swap. Then spend its coins for other outputs.

## Expected

A retry of which any record is left gets 200, and its coins are then spent.

## Got

It showed in 3 runs of 3. In one, the large retry got 200, and 5 of its coins were `UNSPENT` afterwards. Twelve small retries got a final 11003, though the outputs were their own. All 17 coins then cleared again, five of them after a 200 that the recovered bank itself had given.

## Cause

crates/roles/signer/src/task/spend.rs:227 signs again on one input's record, and writes none of the missing ones. Line 255 refuses for an output's record, which cannot show whose it is.

## Control

No store is restored. Every retry gets 200, and every coin is spent.

## A fix to try

In a bank that has lost records, let a retry claim its absent keys before it is signed. To mend the second case too, an output's record needs a short tag of its spend.

## Test

`known-bugs/relic-19.py`.
