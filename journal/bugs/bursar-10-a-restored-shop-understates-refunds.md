# bursar-10: a restored shop understates what an overpaid order has refunded

**Found by** a tester of the merchant server (a model), on real processes of 0.7.0.

**How it showed.** An order of 100 was paid 128 and refunded 128. After a restore it said `refunded: 100`.

**Cause.** The sum was capped at what the order was paid, of which a restored shop may know only the price.

**Fix.** The cap applies only to refunds that are yet to be made. A refund whose amount is unknown raises the sum to what was paid, and no further, wherever it comes in the list.

**Cost.** None.

**Test.** `a_restored_shop_counts_the_whole_refund_of_an_overpaid_order`.
