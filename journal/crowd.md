# A crowd of new connections

## The problem

Every figure had been taken on kept connections, but a phone opens a TLS connection for each payment. The defences against [one client](one-client.md)
took that crowd for a flood. At 1.3 times what a thread could shake hands with, 0.2.0 cleared from a sixth of its capacity down to nothing. Handshake steps put a
connection in debt, and it was evicted before its answer. With RSA it signed hellos for clients that had left. Merchants on kept connections were evicted
too, while idle connections stayed.

Where a flood and the crowd want different things, the crowd now wins.

## What was kept, and what went

| Rule | Reason | Replaces |
|---|---|---|
| Three lines, with fixed times in a round | Finish what is begun before letting more in | The queue of handshakes; debt in time, with its root, clock and table; turns to parse |
| Accept last, and shorten the kernel's queue | Dropping a packet is the only refusal that costs us nothing | Time-outs for handshakes |
| Sign nothing for a client that has closed, or whose TCP handshake the overload held up | The poller knows the first for free, and the kernel has timed the second | |
| One credit, in bytes, kept by the gateway | It needs no clock, so tests without IO run it | A reputation in the server and another in the screen |
| One order of eviction, for memory and descriptors | A connection counts as at least its share of the limit on open files | Places, with a chooser of their own |

All clients of a thread run in one Tokio task, which polls their futures itself. A connection has one record in a table, where it had four objects, an HTTP/2 stream is a
task like any other, and a round is timed instead of estimated. The cap of 16 KiB on a step's reads and the meter of the libraries' buffers stay: without them one
HTTP/2 connection keeps the thread, and unfinished headers are free.

## Options that lost

The first four are single runs of a prototype on Tokio's own tasks.

- **Accept all, and drop hellos that are 1 s old.** Accepting in order to refuse eats the core. At 10,000 attempts a second 1,438 were paid, against 3,496.
- **Newest first** paid 104 a second with RSA, against 1,018.
- **Evicting the longest idle, whatever its network.** One hoarding address closed 7,707 of 8,000 merchants.
- **No credit.** Beside forgeries, large swaps took 1,163 ms against 34.
- **No record of forgers at the signers.** On fast signers that had looked harmless. Against model signers that are the limit, forgers on 3,000 connections had 470 of
  500 honest payments shed. So the one reputation went into the gateway, and the server's was deleted.
- **Leaving the kernel's queue long** (`experiments/door`). 4,096 places are three seconds of RSA, and a phone that vanishes meanwhile cannot be seen to have. Of those
  accepted, 77 to 84% were paid, against 93 to 102% with a short queue (a ratio of rates, so it can pass 100). A queue that is always short would make every honest burst wait a second.

## Wrong guesses

- **We shortened the queue whenever it was not empty.** One address that reconnects without pause then cost its neighbours a lost SYN, which is a second. Only a full door counts now.
- **We lengthened it as soon as the door had room.** A full door has room for a moment many times a second, and 69 to 90% of those accepted were paid, little better than with no rule.
- **A stream's steps were free,** so a flood through a trusted proxy kept its credit, and an honest client that had used up its own on one long reply was evicted first.
- **Benchmarks side by side.** To save time we ran up to six at once on 32 cores. They starved each other's banks and generators. Phones also leave half the ports in TIME_WAIT for a
  minute, which we take to be why `idle-connections` failed in the four runs that followed a crowd, and in none of six others. Run one at a time.

## The crowd, at first

`bench/crowd.py`, with storms of 10 or 12 s, three runs each. "Now" is commit fc0b79c, and [storms.md](../docs/storms.md#a-crowd-of-new-connections) has today's figures. These runs did not settle the target of 90%. The machines were shared, and one binary's best moved between 1,900 and 5,050 a
second from one minute to the next, so a share of the best says more about the host than about the gateway. The share of accepted connections that are paid does not drift.

| Key, threads, times, leaving | Build | Paid, % of best | Paid, % of accepted | Kept p99, ms | Kept failures | Recovery, s |
|---|---|---|---|---|---|---|
| P-256, 1, 1.3, close | 0.2.0 | 64, 107, 94 | 45, 81, 69 | 696, 168, 420 | 0 | 0 |
| | Now | 128, 115, 46 | 98, 99, 75 | 37, 94, 167 | 0 | 0 |
| P-256, 1, 3, vanish | 0.2.0 | 40, 45, 63 | 21, 29, 31 | 5,079 to 8,913 | 932 to 1,059 | 0 to 2 |
| | Now | 188, 87, 30 | 98, 97, 101 | 252, 89, 102 | 0 | 2, 4, 4 |
| RSA, 1, 10, vanish | 0.2.0 | 42, 54, 51 | 38, 43, 57 | over 5,000 | 623 to 637 | over 14 |
| | Now | 110, 87, 54 | 101, 102, 93 | 63, 72, 143 | 0 | 4, 3, 3 |
| RSA, 2, 3, vanish | 0.2.0 | 65, 64, 66 | 47, 43, 44 | over 5,000 | 419 to 435 | over 14 |
| | Now | 127, 81, 53 | 96, 98, 100 | 75, 51, 60 | 0 | 2, 2, 3 |

The two builds ran on different machines. In the four worst runs of this one the gateway was idle a third of the time or more, so something else was the limit.

A wider series ran beside 0.2.0's, before the last of the wrong guesses about the queue was mended, on a machine that signed slowly and was oversubscribed. With RSA, kept connections lost nothing in
27 runs of all three multiples, with p99 from 17 to 414 ms. With P-256 their p99 was 132 ms to 7 s, and they had failures in six runs of 20, five of them on two threads. We take it that the rest of the bank was the limit there: 200 connections from one
address then get one network's share of the signers. Seven of nine runs at ten times with P-256 could not get their coins.

With 1,000 phones a second that leave their connections open, no request and no subscriber was cut in three runs. 0.2.0 cut 585 to 1,249 kept requests, and 10 or 11 subscribers.

## The floods, at first

`bench/one_client.py`, on that slow machine, three runs of 6 s. Payments' p99 in ms; no payment failed in any.

| Flood | 0.2.0 | Now | Now, with fast signers |
|---|---|---|---|
| junk, junk-by-proxy, melts, pipelining, reconnections, unfinished-bodies | | 25 to 83 | |
| subscriptions | 44 to 60 | 46 to 65 | |
| slow-headers | 45 to 80 | 54 to 141 | |
| unfinished-messages | 46 to 72 | 165 to 510 | |
| unread-replies, resets | | 180 to 467 | |
| status | 64 to 106 | 253 to 461 | 22 to 26 |
| unread-large-replies | 169 to 354 | 1,425 to 1,810 | 133, 502, 803 |
| forgeries | 60 to 111 | 2,114 to 2,736 | 9 to 29 |
| replays, large-replays, forgeries-by-proxy, many-addresses | | 1,884 to 3,031 | 19 to 32 (replays) |
| idle-connections, sig-all | | No result | 6 to 14 |

Notices stayed within 200 ms but for one run of unread-large-replies, at 238, and the gateway within 502 MiB. New connections beside slow-headers took up to 926 ms, and once 1,073 beside pipelining.

The rows for new connections are the crowd's price: each hostile connection is let in like a phone, and spends its credit at the front. The last rows are not. Those floods load the signers, and
the gateway's windows changed in the same release. We have not separated the two changes, and **on slow signers those floods hurt more than they did**.

We reproduced it with forgeries by holding a whole bank to two cores. In one run each, payments' p99 was 23 ms for 0.2.0 and 48 now, both with IFMA, and 774 and 2,245 ms with
`--arithmetic portable` and `library`. On eight cores the four were 11, 33, 56 and 61. Large swaps and notices did better than in 0.2.0 with IFMA: 97 and 19 ms against 261 and 110.

We guessed that the payments' windows had collapsed, but the gateway's queue of payments was empty in each of 20 samples. The seconds are the payer's own backlog: its 48 connections cleared about 600 a second, so
each payment took about 80 ms. A signer cannot tell a suspect's swap from a payment, so they wait in the same lines. [Telling it](starved-parts.md#floods-on-slow-signers) was not enough, but threads of their own were.

## Phones that vanish

Recovery took 2 to 5 s, and with RSA 87% of the best were paid. Printing each second of a run (`--verbose`) showed two causes.

**The gateway accepted 1,500 connections a second for ten seconds after the last phone had given up.** We had thought of a full queue as dropping SYNs. It also drops the ACK that ends a handshake
begun while there was room. That client believes that it is connected, and its kernel repeats the hello with growing pauses, whether or not the program still waits. A SYN cookie lets it in much later.
These came in bursts, each was signed for, and real phones waited behind them.

| Option | Result |
|---|---|
| Keep the queue long, and drop SYNs with a socket filter, so that no connection is half open | Not built. The kernel that we tried refuses `SO_ATTACH_FILTER` on a TCP socket to a user without privileges. |
| Ask for a second hello before signing, as proof of life | Not built. It adds a round trip and a step to every phone, just when the thread is the limit. |
| Have the generator's phones fall wholly silent | Not done. A suspended program behaves as they do, and the kernel of one that has closed repeats its hello too. |
| Close a connection whose TCP handshake took over 1 s, while the door is full | 500 a second were still signed for, since each burst first filled the door. New phones waited 60 to 180 ms. |
| **Close it if the door was full at any time during that handshake** | None is signed for, and new phones wait 3 to 20 ms. A client that is only far away is not touched once there is room. |

The kernel's first estimate of the round trip is that handshake's length, even for a cookie, if the client sends TCP timestamps. Neither rustix nor socket2 reads `TCP_INFO`, and the one crate for it needs bindgen, so that is a call with `unsafe`.

**A tenth of the thread's time went on page faults,** as connections that never close grew it to 640 MiB. Two thirds of each was the HTTP library's empty buffers. Freeing its state between requests took an idle connection from
29 KiB to 9, and RSA from 86% to 98%. We had hoped that warm buffers would also make a kept payment cheaper, but it stayed at 37 to 38 µs. The first version freed the state whenever no request was in progress. A body
that nobody had read was then taken for the next request, which three tests caught.

## Measuring the best

On like virtual machines, with one binary, the best taken just before a storm ranged from 1,029 to 1,828 a second with RSA, and the share paid from 80 to 114%. So `--control` keeps a second gateway at its best on the same cores
in the same seconds. The shares of three runs then agree to within a few points. Each gateway has half a core, which makes waits longer and the crowd smaller.

The generators were the other limit. Ten times P-256 is 60,000 new sockets a second, and at equal priority they starved the bank's signers: kept p99 was 470 to 560 ms, and 34 with the generators at idle priority. With two
gateway cores and six for the rest, phones were too slow to finish their handshakes, and 4 to 67% were paid. With fourteen for the rest, 99 to 101% were. The generator also closed the sockets of phones that had vanished, when it ran short of
descriptors and when it ended.

The runs with RSA, and those at ten times P-256 on one thread, were made before the mends to eviction below.

## Large status answers

Beside unread-large-replies on four cores, payments' p99 was 170 to 500 ms, and 53 in 0.2.0. The profile showed the gateway rendering megabytes of JSON outside the lines, so we had it render one query in a turn
(`experiments/door`). That gave 134, 135 and 330. The wait was earlier: four answers of a megabyte stood on a signer's link ahead of payments' answers, and a link is read 512 KiB at a time.

| Status window at each signer | Payments' p99, ms | With rendering in turns | Queries of 1,000 unspent coins a second, with no flood |
|---|---|---|---|
| Four full queries | 174, 281, 496 | 134, 135, 330 | 1,714, 2,064, 1,862 |
| **One** | 29, 35, 23 | 30, 31, 25 | 1,713, 1,641, 1,632 |

We kept the smaller window alone. It costs bulk queries about an eighth on loopback, and more across a slow link. The status flood was the signers' time, and went with their threads for bulk work.

## Evictions that cut honest requests

- **A request that ended a long silence counted as stalled** until it was read, and its age put it first. Up to 19 payments of 10,000 had to be sent again beside unread-replies and unfinished-bodies. Our first mend left out
  connections that had never spoken, which were the very ones: the generator connects a second early.
- **A merchant's idle connection went as early as a phone's,** and could not get back in through the crowd. A holding is now weighed against its credit, in place of a fixed factor for having none.
  Of 200 merchants, 2, 7 and 6 were shut out before, and 0, 2 and 2 after. We take those to be ones that had yet to pay.
- **The thread that evicted had the fewest connections,** so it got every newcomer while another had room. Threads that are nearly full now take turns, behind any that is not.

## What remains

- After ten times P-256, repeated hellos come in bursts that can overflow even the long queue, and a new phone then loses a second. One kernel plays every phone here, and its timers fire together, so real bursts should be smaller.
- Turning those hellos away is not free. Late in such a storm, after new phones had stopped, the rate paid fell by up to a third. We have not run a storm of minutes.
- A client without TCP timestamps that was given a SYN cookie cannot be timed, and is signed for.
- Closing a connection takes about 35 µs at the front, so 19,000 clients that close at once hold payments up for over half a second.
- A thread that is itself the limit for kept connections sheds nothing, since requests wait unread in their sockets.
- A flood of subscriptions can close every idle connection before it loses one of its own. That follows from keeping subscribers longest.
- A crowd from fewer than 128 networks, as behind a balancer that hides addresses, waits at the door and not in the kernel. Those that close are skipped, but those that vanish are signed for. We have not measured it.
- Nothing here had real round trips or loss.
- A payment on a kept connection costs what it did in 0.1.0 to within the noise, and no less: 1.05, 0.93 and 1.02 times over HTTP/1.1, and 1.03, 1.02 and 1.05 over HTTP/2 (0.2.0: 1.06 to 1.11, and 1.01).
