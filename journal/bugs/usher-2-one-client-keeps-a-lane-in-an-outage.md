# usher-2: in an outage, one heavy client kept the whole lane

**Found by** a tester of the gateway's new queue, a model, on real processes.

**How it showed.** At `at_risk = 0` with the bucket away, one address sent 30,000 swaps in batches, which filled a lane. Then 37 of 40 other wallets' payments and retries got 503 `overloaded` at once. With 15,000 swaps none did.
0.7.0 served all 40, so famine-2's fix caused this for a bucket's outage. With no leader, 0.7.0 has the same fault.

**Cause.** Signers hand spends back while commits are stalled, and the gateway lets those rest before it tries them again. They counted towards the lane's bytes, but stood in none of its fair queues.
So the gateway could not tell whose they were, and found nothing to displace.

**Fix.** A resting request stands in a fair queue of its own, unless it is in doubt. Nothing is served from that queue. Admission and displacement go by the longest of the three.

**Test.** `in_an_outage_a_client_that_fills_the_lane_keeps_no_retry_out`, in the gateway's `outages.rs`.

**Cost.** One more insertion and removal for each rest.
