# lapse-2: a refund whose coins have expired is called returned

**Found by** a tester of the merchant server (a model), on real processes, before it was released.

**How it showed.** The server was off while a refund's uncollected token expired. The refund then read `returned`, though nothing had come back. It had no event, and still counted as given.

**Cause.** The server took every ending but "collected" for a return, for withdrawals too.

**Fix.** Only money that is back, or never left, is `returned`. Any other end is `failed`. An expired refund gets an event, and no longer counts against its order, since the customer got nothing.

**Cost.** Once expired coins could be redeemed, not counting the refund let an order be refunded twice: [bursar-1](bursar-1-an-expired-refund-is-made-twice.md).

**Test.** `a_refund_whose_coins_have_expired_is_not_returned_and_counts_until_it_is_collected`.
