# One client

Most of these rules were later replaced, because they took [an honest crowd](crowd.md) for a flood.

## The problem

The gateway protected signers from a crowd, but not the crowd from one of its members. We wrote 20 hostile clients (`tallow load flood`) and ran
each against a one-thread gateway of 0.1.0, beside 1,000 honest payments a second from the same address. The failures were of four kinds.

- **Pools that anyone could fill.** Bodies and large replies had fixed allowances, and whoever came next was refused.
- **Memory that nobody counted:** small replies, headers and WebSocket frames, all of which sit in the libraries' buffers.
- **Queues in order of arrival,** for signers and for the thread's own time. A payment waited behind the whole flood.
- **Reputation by address.** Junk made its neighbours suspects, a shed request could not clear its sender, and a replay counted as good conduct.

## One rule

No client has a limit of its own. A limit that is low enough to matter breaks a proxy or a large merchant, and many addresses get round it.
Instead each thing is charged to a client, nothing is refused while there is room, and when there is none the largest holder pays. Networks are
compared first and then the clients within one, so more connections gain nothing and a neighbour loses little.

| What | Charged in | When it is short |
|---|---|---|
| Memory, places, watched coins | `http/src/memory.rs`, `worker.rs`, `gateway/src/watch` | `take_from_largest` evicts |
| Signers, handshakes, queries for subscribers | `FairQueue` | Clients take turns, and only those with a long backlog are shed |
| The thread's time | `http/src/rounds.rs` | Payers go first, and debtors last |

**The fair queue** is one tree, as the queue was before. An item's place is fixed on arrival from how long round-robin would make it wait, and
admission uses the same estimate. Real round-robin on two levels needs five ordered or hashed tables, and shedding from the longest queue needs a
sixth. We did not build it. With equal clients the estimate is the whole queue, so a storm is treated as [before](admission.md).

**Within a network, memory is weighed by age.** By bytes alone, an honest swap in flight is larger than each of 16,000 idle connections.

**HTTP/2 streams run in their connection's task.** That lets one stream be evicted from a proxy's connection, and charges its time to someone.

**A replay is known by its content,** a sum of hashes of its secrets and outputs. Sharing executions cannot stop replays: the signatures of a
retry are never checked, so they can be varied too, and before the commit they do matter. From its fourth success a spend goes to the suspects' lane.
A signer also gives a retry no priority. Junk is not judged at all, since it costs only the thread's time.

## What went wrong on the way

- **Counting replays against their connection** shut out every honest payment on it, in the model test. A request that can be judged by itself
  must not mark its neighbours.
- **A proxy's connection was evicted before its streams.** The library keeps a slot for each stream that there has ever been, which made the
  connection the heaviest single holding. It now goes last.
- **A WebSocket frame takes its memory at its head,** not as its bytes come. Metering only the socket let the gateway reach 1,221 MiB; it is now 400.
- **The line first ran on real time.** On a busy machine it moved several times slower than its length said, setbacks meant nothing, and it was a plain
  queue again. It now runs on the expected time of its own steps.
- **Time alone does not give a large flood away.** Each of 12,000 forgers had used less of the thread than one honest large swap, which waited 758 ms.
  A refusal now sends a connection without credit to the back at once, and that swap took 90 ms.
- **The window did not protect payments from status.** Replies of 1 MB held payments at about 75 ms, just where the window stops shrinking, and the
  generator's 48 connections fell behind by 2 s. The lanes that yield now have a fixed amount at the signers while payments clear.

## Results

Payments' p99 in ms, with the gateway's peak memory where that was the fault. These are single runs of `bench/one_client.py` on a shared machine of 32
cores, whose load average was 11 to 190 for the first column and 35 to 75 for the second. The second is from the last two builds.

| Flood | 0.1.0 | Now |
|---|--:|--:|
| unfinished-bodies | 819, and 3,399 failed | 71 |
| unread-replies | 8,094; 1,990 MiB | 64; 267 MiB |
| unfinished-messages | 7,209; 4,452 MiB | 42; 367 MiB |
| unread-large-replies | 6,488, and 37 failed | 40 |
| replays | 9,896, and 147 failed | 29 |
| large-replays | 1,024, and 12 failed | 49 |
| junk | 144, and 1,142 failed | 39 |
| junk-by-proxy | 26, and 2,121 failed | 51 |
| forgeries | 9,044 | 74 |
| forgeries-by-proxy | 350 | 17 |
| many-addresses | 9,110 | 30 |
| slow-headers | 303; 2,754 MiB | 48; 591 MiB |
| idle-connections | 19; new connections 1,360 | 44; new connections 80 |
| resets | 8,454 | 29 |
| pipelining | 8,782 | 37 |
| status | 184 | 48 |
| subscriptions | 545 | 46 |

No payment failed in the second column. The build before the last gave 786, 508 and 987 ms for unfinished-messages, unread-large-replies and
forgeries-by-proxy. The last lets payers skip the line and shortens a flood's rounds, and stayed within 42 ms in three runs of each, at a falling load.

At 20,000 honest payments a second, two alternating runs each, the gateway took 39 and 29 µs a payment before and 40 and 28 after over HTTP/1.1, and
18 and 15 before and 16 and 16 after over HTTP/2. The machine was too busy to show a difference of less than a fifth.

### With 10,000 payments a second

Release 0.2.0 ran on one 8-core machine, with each gateway flooded for 6 s by clients that never pause. No payment failed in any.

| Flood | Requests answered a second | Payments' p99, median and worst second |
|---|--:|--:|
| Forged one-coin swaps, 12,000 at a time | 116,000 | 120 and 504 ms |
| Forged swaps of 1,000 coins | 330 | 170 and 496 ms |
| Broken JSON of about 400 KB | 34,000 | 40 and 255 ms |
| Status of one coin, 12,000 at a time | 78,000 | 80 and 199 ms |
| Status of 1,000 coins | 310 | 120 and 408 ms |
| Restores of 500 unsigned outputs | 430 | 150 and 512 ms |

A flood took all spare capacity, so payments were slower than in a quiet bank, where p99 was 10 to 30 ms.

## What remains

- A new connection cannot be told from a flood of new connections from its own address. Large swaps on new connections took up to 700 ms beside
  unfinished-messages, 279 beside slow-headers, and 1,982 beside slow-headers over TLS. In that one run payments had a p99 of 177 ms, and the gateway took 841 MiB.
- Beside unread-large-replies, the slowest large swap and the slowest notice took 210 to 380 ms. We have not found why.
- Forged coins that share a connection with honest ones, through a proxy that is not trusted, cannot be told from them.
- Someone who swaps real coins without pause, from many networks, is ordinary overload. Only fees would stop that.
- The kernel's receive buffers are not charged. Its send buffers are kept to 128 KiB.
