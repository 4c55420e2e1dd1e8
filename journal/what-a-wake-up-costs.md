# What a gateway's wake-up costs

## The problem

At full size, gateways take 190 of the 580 µs that a payment of the peak costs with its five status queries. The target for the whole bank is two thirds of 620.
**We did not reach it for gateways.** The changes that stayed save a quarter of their packets to clients, but only 0 to 2% of their time at the peak. Two things would save a fifth each: fewer threads, and a library that we do not want.

## Method

One gateway thread served `--shape peak --http2` over TLS, at 1,500 payments a second on five connections, which is a thread's share at full size. Its nap was fixed at 2 ms, as it is there.
Two banks ran at the same time, with both gateways on one core. The machine was a busy Intel virtual machine with IFMA, and the builds had no link-time optimisation.
One build cost from 130 to 220 µs as its neighbours came and went, so compare only within a pair. A pair's ratio repeats to about 2%. Instructions were counted with Cachegrind, to about 3%.

## Where the time goes

| % of the gateway | `h2`, `http` and `bytes` | Kernel | Our server, Tokio and clocks | JSON and hex | Copies | The gateway's logic | TLS | Borsh and links | Allocator | Other |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| One profile, before any change | 24 | 14 | 14 | 11 | 10 | 7 | 6 | 4 | 4 | 6 |

A release build on a signing machine at full size looks alike: the kernel has 21%, copies 12%, and no other function over 3%. About half of the copies' time is `h2` moving its own frames and heads.
A release build runs about 410,000 instructions for a payment and its queries, without the kernel's and the cipher's.
We put the floor near 35 µs: a microsecond for the bytes of each of six requests, and the 29 µs that the kernel takes today.

Hashing is not done twice. A gateway computes only a keyed fingerprint of each swap, in about 1,000 instructions. It does not look inside an invoice's secret either, beyond removing the escapes.

**Much of the cost is paid for each wake-up, not for each request.**

| Nap | Wake-ups a second | Gateway, µs a payment | The other roles | Median, ms |
|---|--:|---|---|---|
| 1 ms | 1,140 | 206, 203 | 850, 854 | 15.1, 15.3 |
| 2 ms | 545 | 172, 183 | 886, 889 | 15.4, 14.7 |
| 4 ms | 300 | 141, 153 | 804, 811 | 17.7, 16.8 |

Only the last two rows ran side by side. They give about 190 µs for a wake-up, which is a third of the cost at 2 ms. Its twenty or so system calls explain less than half of that.

We took the rest for code that had left the caches. So we listed the 6,000 cache lines around a profile's samples, and prefetched them after each nap. That saved 1, 3 and 7%.
With the program's code on huge pages, the saving was 1, 4 and 5%. **So that guess was mostly wrong.** Cold branch predictors and cold data remain, and the machine has no counters to tell them apart.

## Threads

Each thread has its own naps and its own links, so a second one doubles the wake-ups and halves the messages' size. This was at 1,300 payments a second on eight connections.

| Threads | Gateway, µs a payment | The other roles | Median, ms |
|---|---|---|---|
| One | 186, 194, 188, 188 | 948, 974, 975, 969 | 11.1, 12.0, 12.0, 12.5 |
| Two, beside it | 234, 246, 229, 241 | 1,058, 1,058, 1,058, 1,054 | 11.1, 12.7, 12.8, 12.8 |
| One | 185, 181, 191 | 927, 952, 940 | 13.2, 12.7, 14.4 |
| Four, beside it | 286, 281, 299 | 1,087, 1,083, 1,093 | 14.7, 13.9, 15.6 |

A second thread adds 22 to 28% to the gateway, and about a tenth to the other roles. Release 0.7.0 added that thread on eight cores, and its gateways and signers' main threads [became 9 to 29% dearer](speed-of-0.7.md).
With one thread its gateways [cost what those of 0.6.0 did](speed-of-0.7.md#one-gateway-thread-or-two). So we take the thread for the cause. We did not run 0.6.0 again, or time the signers' main threads apart.

The default stayed, since one thread [cannot use a machine's cores](cheaper-requests.md#idle-cores) for status queries or for a crowd's handshakes. [Sizing](../docs/sizing.md#gateways) now gives the price.
A gateway could fill one thread before it uses the next. But a proxy opens its connections while all is quiet, so they would have to be closed and opened again just as the load arrives. We did not build that.

## What stayed

| Change | Its own gain |
|---|---|
| A wake-up writes the signers' answers before it reads requests. A read of several packets otherwise draws a bare acknowledgement. | Those fell from 1,010 and 890 a second to 340 and 280, and all packets to clients by 14 to 18%. CPU was 2% worse and equal. |
| A connection gathers 48 KiB for a write, not 16. A whole DATA frame with its head did not fit, and took two. | On one busy connection, half the packets and 1 to 4% of CPU |
| A state has room for its witness, whose quotes are found by `memchr`. Hex is written at constant lengths. | 12,000 instructions a payment, or 2% |
| A frame's head is followed in one piece, not by the byte | 3,400 instructions |
| Parsed strings are moved, and arrays of inputs are on the heap | About 2,000 instructions, which is within the noise. It is less code. |

| All together | Gateway's µs before | After | Packets a second before | After |
|---|---|---|---|---|
| The peak | 196, 202, 196, 197 | 196, 200, 193, 193 | 2,570, 2,460, 2,110, 2,080 | 1,960, 1,910, 1,560, 1,540 |
| JSON batches of 64, over HTTP/2 | 43, 41, 42 | 39, 35, 38 | 680, 700, 720 | 440, 420, 490 |
| Uneven sizes, over HTTP/2 | 155, 159, 149 | 149, 158, 146 | 980, 1,000, 990 | 930, 980, 980 |
| The peak over HTTP/1.1, at 700 a second | 302, 301, 372 | 304, 297, 353 | One for each response | The same |
| 100 payments a second | 373, 342, 388 | **380, 347, 392** | | |

The last four rows had the usual rule for naps. A quiet bank pays for one more poll of its sockets. Its median was 2.3, 2.1 and 2.3 ms with both builds.
The count of all instructions did not fall, in one pair of runs. Loopback charges little for a packet, and we did not time these changes by themselves on many machines.

## What lost

| Idea | Result |
|---|---|
| Naps of a fifth of a request's time, up to 4 ms, in place of a tenth and 2 | In a slowed model of the full-size peak, gateways saved 9 and 4% beside the signers' arithmetic in two runs, and the median rose from 26 or 27 ms to 29 and 31. In a first pair, on a host that grew quieter, they saved 21% and the median did not rise. |
| Only the higher cap, at 5 ms | At the ceiling on three cores: 5,400, 5,300 and 4,900 payments a second, against 6,400, 5,600 and 5,700 |
| Compile out the tracing in `h2` | No change, in four pairs |
| Keep `Date` out of HPACK's table. `h2` compares it with every earlier date there, so after a minute with sixty. | No change on new connections, and 1 to 5% on old ones. But each response grows by 24 bytes, which is 2%, and its client must decode them. |
| Copy a state's witness from its neighbour's | Nothing, since each coin of an invoice has a signature of its own |
| Date a request by the start of its step, to save three readings of clocks | Not timed, and at most 1%. A thread that was paused within a step would take a new request for an old one, and could serve it stale keysets. |

## Another library for HTTP/2

[A prototype on nghttp2](../experiments/nghttp2/README.md) saved 16 to 20% of a gateway, or about 5% of the bank. That is too little for a parser in C on the public port.

`h2` also exports its frame decoder, under a feature that it reserves for experiments. With that, only streams, windows and responses would be ours, and we would expect a like saving.
But resets and windows are what attackers aim at, and [owning them was rejected](cheaper-requests.md#http2-without-the-library) before. We did not build it.

## What stands in the way

| Obstacle | Shown by |
|---|---|
| A wake-up costs as much as ten requests, and fewer of them cost latency or cores | The tables of naps and threads |
| `h2` takes a quarter of the time, in a flat profile | nghttp2 saves 18%, and a session of our own 30% |
| Nothing else is large | After the kernel and copies, no function has 3%. A saving of 3% of the instructions barely shows in the time. |
