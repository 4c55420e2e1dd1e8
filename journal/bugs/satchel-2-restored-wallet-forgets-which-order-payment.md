# satchel-2: A restored wallet forgets which --order a payment of 0.5.0 took, so a new bill is "paid" with no money (spec-9 again), and a repeat of the old id pays anew

**Found by** a tester of the fixes to the wallet (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** an upgrade from 0.5.0, and a restore

**Promise:** docs/wallets.md: a request with no id "is paid once for each `--order`"; "The same id and terms give the same result however often you ask, even after a restore".

## Steps
1. 0.5.0 pays a single-use request that has no id, as cdk-cli writes it, with `--order A`. Upgrade, and back up.
2. Repeat A, which claims that payment. Pay the same text with `--order B`. The payee has 60.
3. Go to the backup. Pay a third bill with `--order C`, then repeat A.

## Expected
C moves 30, and A moves nothing.

## Got
C gives 0 and "paid: 30 sat", but posts A's coins again: the payee, a mock that answers 200, still has 60. A then makes a new payment of 30. From the words (seen once), C is refused as untraced, and A pays a second time.

## Cause
The fix of spec-9 (1b3a7158). The claim (`knows_order`) is only a row. `is_unclaimed` (orders/bills.rs) sees `exact` used and `whole` unused at the bank for ever, so after every such restore the next id takes the old payment.

## Control
If the new program makes the first payment, both answers are right.

## A fix to try
Put the claim at the bank, by a swap with `whole`, `order` and `pairing`. At least let no wallet that has scanned claim a payment in silence.

It showed in every run, at least two, at 1d43175d. Run it under `iso`.

## Test

See its [known issue](../../README.md#known-issues).
