# relic-21: Pooling takes a customer's coin for a melt whose payout is in no list, and the bank answers `PAID`

**Found by** a tester of recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (a rival history of which only a middle range's store survives)

**Promise:** docs/treasury.md: "`PAID` means that the bank owes the payout". This is row kb-23.

## Steps

1. With three stores in each zone, stop zone c and make 24 melts.
2. Lose zones a and b, but for the disk of a's middle store. Recover b and c.
3. Start that store, and pool it.
4. Repeat each melt whose coin is spent. Read the feed and the doubtful list.

## Expected

Each melt that gets `PAID` is in one of the lists.

## Got

About a third of the coins become `SPENT`, and their retries get 200 and `PAID`. None of those payouts is in either list, even after the retries, in 3 runs of 3. `recover` counts 24 doubtful payouts and says to pay those that the list shows. It shows none.

## Cause

A payout's terms are filed only in the first and last ranges. crates/roles/admin/src/recover/plan/amend.rs:28 takes over the numbers without them. crates/roles/signer/src/task/spend.rs:227 answers a retry, which has the whole quote, and files nothing.

## Control

The first range's store survives too, and every such payout is listed.

## A fix to try

In a bank that has lost records, have a melt's retry file its payout if that is missing. The core system already matches by quote.

## Test

`known-bugs/relic-21.py`.
