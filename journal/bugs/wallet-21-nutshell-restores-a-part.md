# wallet-21: Nutshell restores only a part of a shop's coins

**Found by** a tester of the wallet (a model).

**How it shows.** A shop made five sales of 100, each after 20 unpaid invoices. `cashu restore --to 12`, as the manual advised, found 200 and gave no
error.

**Cause.** Nutshell 0.21.0 counts empty batches in all, not in a row. `tallow wallet` bounds only each single gap, as NUT-13 asks, so no fixed `--to`
is enough for every shop.

**It is open.** Counters with no gaps at all would need invoices that name no outputs: see [wallet-known-4](wallet-known-4-a-sale-that-the-words-miss.md).
The manual now says to restore with `tallow wallet`.

**Test.** `nutshell_restores_a_shop_with_unpaid_invoices_between_its_sales`, in `crates/tallow/tests/payments/shortfalls.rs`, is marked as expected to
fail. It runs the real Nutshell.
