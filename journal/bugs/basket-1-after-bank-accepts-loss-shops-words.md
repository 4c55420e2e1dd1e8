# basket-1: After the bank accepts a loss, a shop's words and earlier backups miss all the money that it earns afterwards in that keyset

**Found by** a tester of the clients (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (the bank accepts a loss, and later a shop's folder is lost)

**Promise:** docs/merchant.md, Backups: the words or a backup find the shop's coins. W35: "its own restore crosses 3,000". The sales that vanish were made after the recovery, so the accepted loss does not cover them.

## Steps
1. A shop makes 310 sales of 1,023 (3,100 outputs). The bank goes back to disks from before them, and `recover --accept-loss` is run.
2. The same server makes five sales of 1,000,000 at the recovered bank.
3. Lose its folder. Use `add-shop --words`, or with `--backup` a backup from before step 1. PUT the five orders again.

## Expected
A balance of at least 5,000,000.

## Got
The five orders are `paid`, `scanning` is false, and the balance is 7. A withdrawal gets `insufficient_funds`. Nothing warns, and `tallow merchant` has neither `--gap` nor `rescan`. It showed in every run, at least two, at ba67b18d.

## Cause
The bank has forgotten a run of counters that the shop still counts as signed (`signed_end`, crates/clients/wallet/src/orders/counters.rs). The shop carries on beyond it, and a scan stops in the hole (`next_counters`, orders/scan.rs). By reading, 300 lost counters do the same to a backup of `tallow wallet`, and to a stock wallet's restore.

## Control
With 20 lost sales, the words find 5,000,007.

## A fix to try
When the bank's generation changes, ask whether the latest counters are still signed. If not, fill the hole or move the purse to counters within reach, which also saves the coins of the lost sales.

## Test

See its [known issue](../../README.md#known-issues).
