# bursar-12: a server with many shops takes no payment whenever the keyset changes

**Found by** a tester of the merchant server (a model), on real processes of 0.7.0.

**How it showed.** With 1,200 shops, no sale cleared for 30 s, and for 44 s, after `rotate seed`.

**Cause.** Every shop searched the retired keyset at once: 3.6 million outputs, blinded on the threads that make sales, in requests that sales queued behind.

**Fix.** Each step of a search or a scan waits for one of four places. A shop whose orders wait for its scan needs none. [A server's background work](../background-work-of-shops.md) has the design and the numbers.

**Cost.** After a restore, an idle shop may be `scanning` for longer.

**Test.** `shops_search_a_retired_keyset_a_few_at_a_time` and `a_restored_shop_that_has_a_sale_to_make_scans_ahead_of_the_others`.
