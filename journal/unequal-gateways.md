# Unequal gateways

## The problem

Bursty traffic from unequal gateways reached only two thirds of the even load's rate within 50 ms. A gateway filled its own signer's room, and then let a queue stand for 25 ms and a floor, before it used another signer.
That emptied the queue, so the wait began again.

The simulator's trial `UnequalGateways` offers three quarters of what the signers can do, with half to two thirds of that at one gateway. With even gateways p99 is 29 to 41 ms under every rule.

| Rule for a farther signer | Seeds | Median, ms | p99, ms |
|---|--:|---|---|
| After the queue has stood | 4 | 34 to 55 | 111 to 141 |
| As soon as the nearest is full | 4 | 20 to 23 | 80 to 109 |
| If the nearest's delay is twice its, and 10 ms | 2 | 23 to 26 | 61, 80 |
| If it would be 10 ms quicker | 2 | 22 to 24 | 49, 66 |
| If it would be 4 ms quicker | 8 | 20 to 22 | 37 to 63 |
| **The same, counting what was sent since the signer last spoke** | 6 | 18 to 19 | 29 to 32 |

A full signer already has a queue of 20 ms at each step, so the choice must come before it is full. Signers now say how much waits for their threads, and how fast that moves. The report is a round trip old, which is what the last row mends.

## On one machine it gains nothing

With real processes on eight shared cores without IFMA, 15,000 bursty payments a second of which three fifths came to one gateway had p99 of 59, 52 and 59 ms before, and 50, 68 and 35 after. An even 20,000 cost the same:
331 to 339 µs a payment before and 327 to 337 after, with the same median. On [many machines](many-machines.md#detours) with an even load, its packets turned out to cost much.

## What it uncovered

`clients_that_leave_after_a_second_do_not_waste_the_signers_time` then cleared 11,203 against its bound of 11,400. It had passed with 11,484, by the timing of one tick. A queue that has outgrown its clients' patience kept all that was in it,
and shed newcomers for a second while those left. Holding the measured rate up meanwhile gained nothing. Now the queue's far half gets a 503 at once, and the test clears 12,361.
