# Our own HTTP connections

## The problem

A gateway took 26 µs for a one-coin swap over HTTP/1.1, and a bare request and reply takes 8.5. To get that far we [built and dropped hyper for each request](http-cost.md), withheld its error responses, and had a second writer for
plain ones. We also believed that [a starved gateway](bugs/load-1-a-starved-gateway-collapses.md) could not be mended while hyper owned the connections.

## The design

HTTP/1.1 is a parser with no IO on `httparse`, and one loop around it. A connection has no buffer between requests. HTTP/2 uses `h2` directly, and each stream is still a task. Both share one path to the gateway and one list of headers.
A response now gets a step in which its connection only writes, before anybody is read.

**We kept `h2`,** and so the 470 lines that estimate its memory and WebSockets'. Our own framing and HPACK would save at most its quarter of the gateway's time, which is 7% of a payment, for a second large parser on a public port.
So the crate did not shrink: without tests it went from 3,180 lines to 3,480, with the new order of the front line and the naps.

## Checks

| Check | With hyper | Now |
|---|---|---|
| h2spec, without TLS | 145 of 146 | The same. A wrong preface is answered as HTTP/1.1, which shares the port. |
| h1spec | 27 of 33 | The same. Five want a 200 for `/`, and one a 400 for a request with no `Host`, which 0.4.0 served. |
| 20,000 seeded streams, sound or plainly wrong, cut anywhere | | The same requests as hyper finds |
| 20,000 with two damaged bytes | | None that hyper does not find |
| libFuzzer, 3.9 million inputs in two minutes | | No panic, and no difference by where the bytes are cut |

Ours is stricter about trailers. It closes the connection after a preflight that has a body, and answers HTTP/1.0 with `HTTP/1.1`.

## What each change gains

These are µs of gateway for a one-coin payment at 20,000 a second, in three alternating runs of 4 s. The bank had eight cores of an AMD EPYC VM without IFMA, and no LTO. The two tables are of different machines.

| | 0.4.0 | Without hyper | Median in 0.4.0, ms | Without hyper |
|---|---|---|---|---|
| HTTP/1.1 | 72, 68, 71 | 64, 62, 64 | 11.5, 13.4, 10.6 | 9.5, 11.4, 11.3 |
| HTTP/2 | 69, 74, 73 | 70, 70, 71 | 17.2, 10.8, 9.5 | 14.1, 12.5, 9.9 |

That build also had rooms, and the whole bank's time did not fall. Much of the rest was wake-ups, so a busy thread now **naps**: it looks at its sockets once in a period.

| Period, over HTTP/1.1 | Gateway | Whole bank | Median, ms | p99, ms |
|---|---|---|---|---|
| None | 62, 64, 64 | 337, 336, 327 | 7.0, 8.0, 9.0 | 13, 15, 16 |
| 0.5 ms | 55, 57, 56 | 333, 331, 328 | 7.8, 8.2, 8.5 | 14, 14, 15 |
| **1 ms** | 43, 48, 44 | 328, 321, 325 | 7.3, 8.4, 7.6 | 13, 14, 13 |
| None, at 29,000 a second | 52, 53, 53 | 236, 234, 236 | 9.9, 12.9, 11.8 | 22, 27, 24 |
| 1 ms, and 0.5 for every other role | 42, 38, 36 | 226, 224, 220 | 12.3, 10.1, 9.8 | 24, 19, 20 |

Other roles spend most of what is saved on smaller batches. Their own naps showed no gain beyond the gateway's, and were left out. The prototype napped once it had woken eight times too often, which would slow a lone client that pays in sequence.
As kept, the period grows with the requests under way: none up to 8, and 1 ms from 48. **That rule was not timed by itself.**

A small storm did not move either. After a cut of 8 s at 3,000 wallet-shaped payments a second, with 12,000 new TLS connections, the backlog cleared in 6.3 s, against 6.4 for 0.4.0 and 4 at best. That is one run each, on a very busy machine.

## The roofline

We had hoped for 1.5 times 0.4.0's rate, and **the gateway cannot give that.** In one profile of each version at the ceiling, on a busy machine with IFMA, it was 27 µs of 76 over HTTP/1.1, and 19 of 65 over HTTP/2.

| % of the gateway | Kernel | `h2` | Our server and Tokio | Allocating and copying | JSON | The gateway's logic and maps |
|---|--:|--:|--:|--:|--:|--:|
| HTTP/1.1 | 55 | | 18 | 9 | 5 | 10 |
| HTTP/2 | 10 | 25 | 15 | 24 | 9 | 13 |

[Release builds at the ceiling](past-measurements.md#commit-4b31276b-against-040), without IFMA, cleared no more than 0.4.0 over either version. Their gateways took 26, 21 and 25 µs against 29, 27 and 25 over HTTP/1.1, and 14, 14 and 15 against
14, 14 and 13 over HTTP/2. So the gains are mostly below the ceiling.

With nothing left but the kernel, the profiled bank would gain 1.2 and 1.35. The profile is flat, and we read it as cache misses over thousands of connections. Batches are the way past it.
