# usher-2: in an outage, one heavy client keeps the whole lane

**Found by** a tester of the gateway's new queue, a model, on real processes. **It is open,** and no fix has been tried.

**How it showed.** At `at_risk = 0` with the bucket away, one address sent 30,000 swaps in batches, which filled a lane. Then 37 of 40 other wallets' payments and retries got 503 `overloaded` at once. With 15,000 swaps none did.
0.7.0 served all 40, so famine-2's fix caused this for a bucket's outage. With no leader, 0.7.0 has the same fault.

**Cause.** Signers now hand spends back while commits are stalled. Those rest outside the fair queues, so the gateway finds nothing to displace.

**A likely fix.** Keep resting requests that are not in doubt in a fair queue of their own, which is never served but can be displaced.

**No test yet.**
