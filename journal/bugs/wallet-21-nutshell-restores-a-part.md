# wallet-21: Nutshell restores only a part of a shop's coins

**Found by** a tester of the wallet (a model).

**How it shows.** A shop made five sales of 100, each after 20 unpaid invoices. `cashu restore --to 12`, as the manual advised, found 200 and gave no
error.

**Cause.** Nutshell 0.21.0 counts empty batches in all, not in a row. `tallow wallet` bounds only each single gap, as NUT-13 asks, so no fixed `--to`
is enough for every shop.

**Fix.** The count is Nutshell's, but the gaps were ours. An invoice now names no outputs, since the bank guards a sale by its name. Only a saved swap holds counters, and those of a refused swap are used next.

**Cost.** A payer of 0.3.0 or earlier cannot recognise the payee of a plain invoice. Gaps that earlier releases wrote stay until the coins beyond them are spent or refreshed.

**Test.** `unpaid_invoices_and_refused_tokens_leave_no_counter_unsigned`, and `test_a_stock_wallet_restores_it_from_its_words` in `interop/`, which runs the real Nutshell.
