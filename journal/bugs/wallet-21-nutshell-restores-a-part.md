# wallet-21: Nutshell restores only a part of a shop's coins

**Found by** a tester of the wallet (a model).

**How it shows.** A shop made five sales of 100, each after 20 unpaid invoices. `cashu restore --to 12`, as the manual advised, found 200 and gave no
error.

**Cause.** Nutshell 0.21.0 counts empty batches in all, not in a row. `tallow wallet` bounds only each single gap, as NUT-13 asks, so no fixed `--to`
is enough for every shop.

**It is open.** The count is Nutshell's, and falls short of NUT-13. We could spare it by having no invoice name outputs, which [marks](../marks.md) now allow. But then the bank would guard no invoice against a second
token, and a shop's backup would have to refuse honest payers far more often; payers of 0.3.0 would recognise no sale; and take-backs that lose their race leave gaps too. So that was not done.
The manual now says to restore with `tallow wallet`.

**Test.** `nutshell_restores_a_shop_with_unpaid_invoices_between_its_sales`, in `crates/tallow/tests/payments/shortfalls.rs`, is marked as expected to
fail. It runs the real Nutshell.
