# Leads on overload

- **One shed request could keep a lane "overloaded" through a stall.** Dismissed by reading. The room is back at its largest one period after a single 503, and then the whole backlog is excused.
- **A query for subscribers can be displaced from a full lane.** True, by reading. Its coins are polled again, so a notice comes late and is not lost.
- **Half of the starved-links trials missed a bound.** Reproduced and mended: see [load-2](bugs/load-2-a-pause-excuses-a-backlog.md).
- **An HTTP/2 connection is charged for life for its peak of streams.** True, and so is the charge, since the library's table never shrinks. Such a connection can now be evicted: see [api-11](bugs/api-11-one-address-shuts-a-thread.md).
- **A proxy's connection could be evicted for its tables, with all its streams.** Mended with api-11: `tables_that_no_request_needs_count_against_a_client_and_not_against_a_proxy`.
- **A large honest network loses busy connections before others lose stalled ones.** True, by reading, and only in a full thread. It is api-11's stated cost, and the manual gives the order.
- **A gateway that was just cut off held a request past 3 s.** Dismissed by reading. A request from before the signer's first unanswered poll may have been claimed, and a 503 would make a stock wallet throw its outputs away.
- **Treasury calls weigh nothing, and a pong can pass 16 MiB.** Mended with [api-7](bugs/api-7-long-fields.md) and [store-3](bugs/store-3-too-many-keysets.md).
- **`slow-headers` is worse since eviction changed.** Dismissed by running b30c74f beside it: see [load-5](bugs/load-5-crowds-shut-out-merchants.md).
- **Once, 300 ms between zones stopped new spends for 14 s.** Not settled. Its tester could not repeat it, and we have not tried.
- **A mint that is not yet paid counts as waste, so a wallet that retries it becomes a suspect.** A tester's reading, which we did not run. Since [queue-1](bugs/queue-1-honest-suspects-wait.md), a suspect is held to its share only while payments wait at the gateway.
- **A large request still overdraws its whole lane while payments wait at the gateway.** True, by reading, and older than queue-1. The lane then waits until payments have repaid it or their queue empties. Not run.
