# basket-5: After `revoke`, `settle --evidence` writes old receipts that the bank's present key does not verify, so an honest payer has no proof

**Found by** a tester of the clients (a model). It is **open**, and this is that tester's report.

**Rank:** 4. **Needs:** a command (`tallow revoke`)

**Promise:** docs/wallets.md, Disputes: the payer's evidence refutes "I never got it", and "Receipts are given until the keyset is archived". docs/books.md: "verify against the newest key".

## Steps
1. Pay a locked invoice, which the shop collects. Run `balance`.
2. `rotate seed` and `revoke`.
3. Run `balance`, `rescan` and `settle INVOICE --evidence FILE`. Verify that with the newest key.

## Expected
`went to the payee`.

## Got
`a receipt is not signed by this bank`. The file is signed only by the stolen key, which is also the one that `wallet keys` still prints for the third party. It showed in every run, at least two, at ba67b18d.

## Cause
`Ending::Taken` keeps the first receipts for ever, and `Shop::evidence` (crates/clients/wallet/src/orders/shop.rs) returns them. By reading, so do a refused token and a merchant's refund.

## Control
Without the `balance` of step 1, the receipts are fetched after the revocation, and verify.

## A fix to try
Fetch receipts anew when evidence is asked for. Have `keys` print the newest key.

## Test

`known-bugs/basket-5.py`.
