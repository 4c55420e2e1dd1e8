# brink-3, famine-6: a nearly idle gateway refused most of a burst

**Found by** two testers (models), of limits and of starved banks.

**How it showed.** One wallet paid eight times, 0.1 s apart. Of a batch of 1,000 swaps that came next, 650 to 699 got 503 `overloaded`, in 29 rounds of 30. Status queries and restores did the same.

**Cause.** A lane held 30 s of work, at a rate that it learnt while requests stood in its queue. At a quiet gateway each new request caused a tick, and so seemed to stand there. The trickle's rate passed for the bank's.

**Fix.** The estimate is gone. A request is refused only when its lane's memory is full, or when it has itself waited 30 s. [The design](../draining-a-backlog.md) has the reasons.

**Cost.** A bank that clears under 900 payments a second for each gateway thread now admits more than it can clear in 30 s, and those get their 503 after 30 s and not at once.
The suspects' lane held 2 s of work. It now holds 8 MiB, since the HTTP server slows a flood down only once the flood has been refused.

**Tests.** `a_trickle_does_not_make_a_gateway_refuse_the_burst_that_follows`, in four lanes, and the simulator's `trickle-then-burst`.
