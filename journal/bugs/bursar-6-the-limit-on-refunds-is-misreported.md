# bursar-6: after 100 refunds, an order falsely says that nothing is left to refund

**Found by** a tester of the merchant server (a model), on real processes of 0.7.0.

**How it showed.** An order of 1,000 with 100 returned refunds got "only 0 of this order can be refunded".

**Cause.** The limit on the number of refunds was reported as a limit on their amount, and no page stated it.

**Fix.** That refusal has its own text, and the API's description states the limit. The limit stays, since each refund reads all the order's others on a thread that many shops share.

**Cost.** None.

**Test.** `a_refund_past_the_most_that_an_order_can_have_is_refused_for_that_reason`.
