# relic-24: After a loss in one range, a paid melt quote is `UNPAID` and takes a second coin, which is never paid out

**Found by** a tester of recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (every log lost, and one range's stores restored), and an accepted loss

**Promise:** docs/promises.md: "A coin is honoured once", and "The same holds for" a quote. It is of the kind of row kb-22, which does not name it.

## Steps

1. With two stores in each zone, back up the stores. Make 40 melts.
2. Lose every log, restore the second range's stores, and accept the loss.
3. For each coin that is still spent, repeat its melt, and then ask for the quote's state.
4. If that is `UNPAID`, melt another coin for it.

## Expected

A quote whose melt has just got `PAID`, and whose payout is in the feed, is `PAID` and takes no more coins.

## Got

Some are `UNPAID`, and the second melt gets 200, in 3 runs of 3. In one, the feed ended with 45 payouts for 40 quotes. The core system must "pay each `quote` once", so five customers gave two coins for one payout.

## Cause

crates/roles/signer/src/task/treasury.rs:86 goes by the quote's own records, which lie in any range (crates/roles/signer/src/task/deal.rs:46). The payout is filed in two ranges and survives. Neither the recovery nor a retry (crates/roles/signer/src/task/spend.rs:227) writes the lost records again.

## Control

No store is restored, and no such quote is `UNPAID`.

## A fix to try

After a loss of records, rebuild each filed payout's quote records before melts resume.

## Test

`known-bugs/relic-24.py`.
