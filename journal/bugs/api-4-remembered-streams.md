# api-4: malformed HTTP/2 requests made a gateway keep 5.3 MiB a connection, uncounted

**Found by** a tester of the public API (a model).

**How it showed.** 300 connections each sent 8,192 malformed requests of 10 bytes. The gateway had 1,602 MiB resident, charged 15, and evicted nobody.

**Cause.** h2 remembers each stream that it resets for 5 s, in a table that never shrinks. The gateway charged for that table by the requests that
reached its service, and a comment claimed that the meter of bytes bounded the rest.

**Fix.** The gateway follows the frames of each HTTP/2 connection (`http/src/frames.rs`), and charges the tables by those (`tables.rs`). Reading
h2's source showed that the obvious fixes each leave a way in.

| Fix that we considered | What it misses |
|---|---|
| h2's limit on resets for errors | A well-formed request that is answered before it ends is reset and remembered too. The limit is also for life, so it would end a proxy's connection in time. |
| Counting the resets that the gateway writes | A client's own reset can overtake that one, which is then never written. The stream is still remembered. |
| Counting requests in progress | A response that waits for a window keeps its stream after its task has ended. |
| A counting allocator | It would be exact for any library. But memory passes between connections, streams and the gateway, so any error adds up over a connection's life. It would also put `unsafe` under every role. |

So the charge is the peak of open streams, unsent responses, and the resets of either side in the last 5 to 10 s. Each of the first three rows was
run against the old code, and has a test. With the fix the script's gateway has 439 MiB resident, charges 579, and has evicted 228 connections.

**Cost.** Every frame's head is read twice, on a payment's path over HTTP/2. A proxy whose clients give up by the thousand is charged up to 8 MiB
that it may not hold. The figures are still estimates of a library's insides, so the tests compare them with a real process's resident size.

**Tests.** `malformed_requests_are_charged` and those beside it, in `crates/tallow/tests/operating/gateway_memory.rs`.
