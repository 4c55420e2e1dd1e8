# sale-7: a copy takes a second token for an invoice that was paid under an order's id

**Found by** a tester of the new wallet (a model), on real processes, before it was released.

**How it showed.** An invoice was written without `--order`, and its token received with one. A copy of the folder then gave 0 for a second payer's token, given with `--invoice` alone. Both payments were really received.

**Cause.** The token paid two sales, the order and the invoice, and a swap has one name. It had the order's.

**Weighed.** Giving it the invoice's name would let a rolled-back shop credit one token to two orders, which loses goods. Refusing the pair would turn away every open invoice of 0.4.0 from the recipes that use `--order`.

**Fix.** A swap of one of the shop's own coins follows, under the invoice's name, and the token is reported only after it.

**Not changed.** A token that has cleared without an order's id gets 3 when it comes again with one. The shop may have shipped on the first answer, and a 0 would have it ship again.

**Cost.** One more fee for such a token, and none if the invoice was written with the same `--order`. If the folder is lost between the two swaps, only the order is guarded. [A second name in one swap](sale-9-a-folder-lost-between-two-swaps.md) has since ended both.

**Test.** `a_token_that_pays_an_order_and_another_invoice_leaves_neither_open_in_any_copy`.
