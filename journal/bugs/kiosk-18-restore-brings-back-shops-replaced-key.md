# kiosk-18: A restore brings back a shop's replaced key, which can then withdraw all its money

**Found by** a tester of the merchant server (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** an operator's command (`--new-key`, and serving an earlier backup)

**Promise:** `configure --new-key`: "Replace the shop's key". docs/merchant.md lists as lost only "those sales' evidence and the amounts by which they were overpaid".

## Steps
1. Take a backup.
2. The key leaks, so run `configure cafe --new-key`. The old one gets 401.
3. Earn 100, and serve the backup.
4. Withdraw 100 with the old key.

## Expected
The old key stays refused, or the server spends nothing until the operator has confirmed its key.

## Got
The old key's withdrawal is `sent`, and the present key gets 401. Neither the command nor the manual says to take a new backup. 3 runs of 3.

## Cause
The key's digest is in the backup (crates/clients/merchant/src/profile.rs:19), as are the webhook's URL and secret. partition.rs:78 notices the copy, but doubts only its coins.

## Control
With a backup from after the change, the old key gets 401.

## A fix to try
In a folder that is a copy, give refunds and withdrawals 503 until `configure` has replaced or confirmed the key.

## Test

See its [known issue](../../README.md#known-issues).
