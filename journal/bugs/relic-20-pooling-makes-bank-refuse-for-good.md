# relic-20: Pooling makes the bank refuse for good the retry of a swap that it had confirmed

**Found by** a tester of recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (one zone lags, one is silent, one loses its disks), and a coin spent in both histories

**Promise:** docs/promises.md: "A 400 means that the spend has not happened and never will". This is row kb-22.

## Steps

1. Stop zone c, and swap a coin.
2. Stop zone a, and empty zone b's disks. Recover b and c, and swap that coin for other outputs.
3. Start zone a, and pool it with `recover --accept-loss 64`.
4. Repeat both swaps.

## Expected

Both get their first answers, since "Both payees keep their coins".

## Got

The first swap's retry gets 11001, in 3 runs of 3. The bank has booked its output as `deficit`, and `/v1/restore` signs it. A payee who lost the first reply, and drops its outputs on a 400 as the protocol says, loses that money.

## Cause

A serial keeps one record, so pooling drops the other spend's id. crates/roles/signer/src/task/spend.rs:236 then refuses for the input, without looking at the outputs' records that it has just read.

## Control

The histories spend different coins, and both retries get their first answers.

## A fix to try

Keep the displaced spend id under a key of its own, and look for it before giving 11001 in a bank that has pooled.

## Test

`known-bugs/relic-20.py`.
