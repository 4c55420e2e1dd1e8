# brink-4, famine-1, famine-4, famine-7: an idle bank sat on its backlog

**Found by** two testers (models), of limits and of starved banks.

| Id | What left the backlog | Before | After |
|---|---|---|---|
| brink-4 | An outage of 4 s, with zones 60 ms apart | 8,000 payments drained at 12 a second, and most got a 503 | They clear in 1.4 s |
| famine-4 | The same, for 4,000 status queries | 33 to 51 s | 1.1 s |
| famine-7 | A failover, with syncs of 500 ms | The longest wait was 54 s | 3.6 s |
| famine-1 | An overload of 8 s, with syncs of 1 s | 1 a second, then over 23,000 503s | The bank's whole rate, and no 503 |

**Cause.** Overdue work was sent only while operations took at most 1.25 times their usual time. The usual time was learnt before the fault, and rose only past 2.5 times, by 1% in a tick.
So a bank that had become a little slower kept one overdue request in flight. A second estimate, the capacity, was meant to rescue that case, but an outage erased it and a long backlog was excluded.

**Fix.** Both estimates are gone. An outage's backlog gets all the room that new requests leave. An overload's keeps a window, whose base is measured again every 1.5 s. [The design](../draining-a-backlog.md) has the rivals and their numbers.

**Cost.** While an outage's backlog drains, new requests share the signers' queues with it, which adds up to 250 ms. Two messages between nodes carry the leader's clock.

**Tests.** `the_backlog_of_an_outage_gets_what_new_requests_leave_of_a_bank_that_is_slower_for_good`, `the_backlog_of_an_overload_drains_although_the_bank_has_become_slower_for_good`, and the simulator's `slower-for-good`.
