# record-3: without a leader, a retry waited 30 to 50 s behind payments that could not clear

**Found by** a tester who recorded clients' requests and checked the record (a model).

**How it showed.** With 10,000 new payments waiting at a gateway and no leader, retries of cleared swaps took 30 to 45 s, in a zone that was all but idle.

**Cause.** A payment that needed the leader kept its place in the signer's window until a tick cancelled it, so the lane moved by one window in 100 to
200 ms. And those that were tried again went ahead of requests that had never been tried.

**Fix.** Signers [give such work back at once](api-3-slow-retry-without-a-leader.md), so the lane moves as fast as they can read. In an outage the queue also
goes ahead of what has rested. The order alone would not have been enough: at a window a tick, 10,000 payments take 40 s to have one try each.

**Cost.** That of api-3.

**Test.** `a_retry_does_not_wait_behind_payments_that_cannot_clear`, in `crates/roles/gateway/tests/gateway/outages.rs`.
