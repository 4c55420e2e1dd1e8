# sale-11: a sale that a restored shop has recovered is in its history twice

**Found by** a tester of the merchant server (a model), on real processes, before it was released.

**How it showed.** A restored shop learnt from the bank that an order was paid. When its payer sent the token again, the history got `received` beside `paid`, for the same money.

**Cause.** A token that closed no open sale counted as one without a sale.

**Fix.** The token is tied to the sale that it paid, and only what it brought beyond the price is added.

**Test.** `a_copy_calls_an_order_paid_only_at_the_price_that_was_paid_and_counts_that_once`.
