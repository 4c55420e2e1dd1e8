# loss-2: without BBR, a lossy link holds payments for seconds (open)

**Found by** `bench/lossy.py`, after the fix of [loss-1](loss-1-a-lossy-link-caps-the-bank.md).

**How it shows.** With only CUBIC, 2% loss at 60 ms and two thirds of the ceiling, the longest waits were 2.8, 1.7 and 1.9 s, and the first run had 404 503s. Offered more than its ceiling, an earlier build cleared about 55% of that,
against a bound of 90. With BBR the longest wait was 0.8 s, and there was no 503.

**Cause,** by reading. A link's bytes are delivered in order, so it waits for the slowest of its strands, and among 64 some packet is often lost twice. Under overload gateways also send to far signers, over links that are as lossy.

**Tried.** Asking again for an overdue piece, on another strand, [gained little and could stop the bank](../lossy-links.md#asking-again). With measured floors and no such change, one run had a longest wait of 1.0 s and no 503.

**Test.** No sure test: it needs real packet loss, and so root.
