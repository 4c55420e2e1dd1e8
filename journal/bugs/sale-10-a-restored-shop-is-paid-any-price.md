# sale-10: a restored shop calls an order paid at whatever price it is given

**Found by** a tester of the merchant server (a model), on real processes, before it was released.

**How it showed.** An order was paid 13 after a backup. On the restored server the same id was ordered at 5,000. It was shown as paid with 5,000, and a refund of 5,000 was made.

**Cause.** A sale counted as paid if either of its names was used, and one of them has no amount. The amount was then taken from the caller.

**Fix.** Only the name with the amount shows a payment at that price. If just the other is used, the sale is refused for other terms, with no event and nothing to refund, until it is written
at the right price. A token for an order without an invoice now records its amount too.

**Cost.** One more record at the bank for such a token.

**Test.** `a_copy_calls_an_order_paid_only_at_the_price_that_was_paid_and_counts_that_once`, `a_restored_server_refuses_a_paid_order_at_another_price`.
