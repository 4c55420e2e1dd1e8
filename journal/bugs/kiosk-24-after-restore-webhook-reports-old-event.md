# kiosk-24: After a restore, a webhook reports an old event under a new id with `recovered: false`

**Found by** a tester of the merchant server (a model). It is **open**, and this is that tester's report.

**Rank:** 4. **Needs:** an operator's command (serving a backup)

**Promise:** docs/merchant.openapi.yaml, `recovered`: "The server learnt of it from the bank after a restore, so you may have heard of it before".

## Steps
1. Make a refund, and take a backup.
2. The customer collects it, and the webhook says so.
3. Serve the backup.

## Expected
The second `refund_collected` has `recovered: true`.

## Got
The receiver has two, with different ids, and both say `recovered: false`. 3 runs of 3.

## Cause
`conclude` in crates/clients/wallet/src/orders/settling.rs always records `Collected` as new. By the code, so do selling.rs:185 for `expired`, and paying.rs:159 for a refund or withdrawal whose swap is in the backup. `suspect_copy` marks only tokens that are being received.

## Control
With a backup from after the collection, there is one event.

## A fix to try
In a copy, mark the events of every order that was open when the copy was made.

## Test

See its [known issue](../../README.md#known-issues).
