# trail-21: After a restore has lost a `revoke` and its seed, a wallet that met its key cannot settle a payment that was collected

**Found by** a tester of old leads (a model). It is **open**, and this is that tester's report.

**Rank:** 3. **Needs:** several faults (a revocation, then a restore of the disks and the vault from before it)

**Promise:** docs/books.md, of `revoke`: "Run it again after a recovery that has lost it: until then, wallets that have met its key accept no receipt".

## Steps

Row kc-17.

1. Back up a bank. Run `rotate seed` and `revoke`. Ann pays an invoice and settles it.
2. Put the backup back, and run both commands again.
3. Ann runs `rescan` and `gateways`. She pays another invoice, which the shop collects, and settles it.

## Expected

`taken`.

## Got

Status 4: `a receipt from the bank does not verify`. Nothing tells her to restore from the words. The case of four rotations was not run. It showed in 3 of 3 runs.

## Cause

`crates/clients/wallet/src/orders/recoup.rs:66-73` keeps the latest successor for ever, and no command resets it.

## Control

Without the restore, the same commands end in `taken`.

## A fix to try

Let `gateways` pin the bank's present chain, and say so when a receipt verifies only against an earlier key. Or let `revoke` take a lost key's file.

## Test

See its [known issue](../../README.md#known-issues).
