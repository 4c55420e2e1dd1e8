# bursar-4: a shop's past withdrawals stop its sales, and its neighbours'

**Found by** a tester of the merchant server (a model), on real processes of 0.7.0.

**How it showed.** After a restart, a shop with 12,000 withdrawals and its neighbour made no sale for 37 s, and for 89 s.

**Cause.** The sweep of unsettled orders was paced by its status query, which withdrawals do not have. So it asked about all of them in one turn, each in a request of its own, and sales queued behind those.

**Fix.** Each such query waits for one of four places. The server also counts a shop's unsettled orders by their keys, where it used to decode them all. [A server's background work](../background-work-of-shops.md) has the design and the numbers.

**Cost.** A sweep takes a round trip for every four withdrawals.

**Test.** `a_shop_asks_about_its_withdrawals_a_few_at_a_time`.
