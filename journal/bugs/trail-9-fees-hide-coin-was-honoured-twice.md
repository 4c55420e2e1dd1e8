# trail-9: Fees hide a coin that was honoured twice, so `recover`, `audit` and the signed statement show no loss

**Found by** a tester of old leads (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (a fork that is pooled, in a bank with a fee)

**Promise:** docs/recovery.md, of a coin that two histories spent: "the books show the difference as `deficit`".

## Steps

A lead of notes-trace.md.

1. With a fee of 1 and zone c down, swap a coin of 64, and 63 coins of 2.
2. Lose zones a and b, and recover from c. Swap the coin of 64 again.
3. Zone a returns. Recover, and run `audit` and `statement`.

## Expected

About 63 in losses, and 64 in fees.

## Got

Nothing says that a coin was honoured twice. The statement has `losses 0` and `fees 1`, and the audit passes. So the operator is not told to raise the accepted sum either. It showed in 3 of 3 runs.

## Cause

`crates/core/protocol/src/raise.rs:46-47` takes one difference of all pooled inputs and outputs, and books it as either fees or a deficit.

## Control

Without the 63 small swaps, `recover` says `Coins worth 63 sat have been honoured twice`, and the statement has `losses 63`.

## A fix to try

Count the inputs that pooling finds under two spends, and book those as the deficit. The rest is fees.

## Test

`known-bugs/trail-9.py`.
