# bursar-1: an order is refunded twice once a refund's coins have expired

**Found by** a tester of the merchant server (a model), on real processes of 0.7.0.

**How it showed.** An order of 100 was refunded, and the server was off until the token expired. The customer had it redeemed. The order said `refunded: 0`, and a second refund of 100 was made.

**Cause.** The fix of [lapse-2](lapse-2-an-expired-refund-is-called-returned.md) stopped counting an expired refund. It dates from before expired coins could be redeemed. The shop also put those coins in its own balance, so they had two owners.

**Fix.** A refund counts against its order until its coins have come back. One that expires stays open: it reads `failed`, its coins stay out of the shop's balance, and it becomes `collected` when they are redeemed.

We first meant to leave the coins in the shop's balance, and to tell by the spend who had redeemed them. But the treasury makes that spend, with its own outputs, so it is the same whoever handed in the token.
Instead a failed refund now shows its token, which the shop can hand over again or have redeemed itself.

A tester of this fix (a model) found that it left out a refund of which the customer had collected some coins (porter-4). The rest went to the shop, while the refund read `collected`. Such a refund now stays open too.

**Cost.** A shop that redeems such a token itself cannot refund that amount again under the order. The shop asks about an expired refund until it is redeemed, as about any open one. A refund that expired under 0.7.0 keeps its ending: it is counted now, stays `failed`, and its coins stay in the shop's balance.

**Test.** `a_refund_whose_coins_have_expired_still_counts_against_its_order` and `a_refund_whose_coins_have_expired_is_not_returned_and_counts_until_it_is_collected`. `a_partly_collected_refund_that_expires_puts_no_coin_in_the_balance` is porter-4's. The second replaces lapse-2's test, which asserted `refunded: 0`.
