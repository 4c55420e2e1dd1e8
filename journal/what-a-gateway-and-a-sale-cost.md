# What a gateway and a sale cost, and the other features

## The problem

Gateways [cost about a tenth more](speed-of-0.7.md#one-gateway-thread-or-two) than in 0.6.0, and we wanted status queries at 1.5 to 2 times that release's rate. We also wanted each other feature timed, and the worst gap closed.
**The gateway did not get measurably cheaper, and the merchant still misses its target.** This page records where the time goes, so that the next attempt need not look again.

All figures are from a Zen 4 virtual machine with IFMA, whose host was so busy that times are up to twice those of a quiet one. Profiles are of a release build of `ebb3ac4a`, one for each row.

## A gateway

| % of its time, over HTTP/1.1 | Our code and libraries | Writing responses | Reading requests | Of which, sending a bare ACK | Links, polls and naps |
|---|--:|--:|--:|--:|--:|
| One-coin payments, overloaded | 36 | 31 | 26 | 17 | 6 |
| The same at two thirds of that rate | 42 | 36 | 6 | under 1 | 15 |
| Status queries, just overloaded | 40 | 35 | 17 | 8 | 7 |

**A request that waits for over 40 ms costs its connection an extra packet.** Linux then takes the connection for one that gets no prompt replies, and acknowledges its next request as that is read. That is a sixth of a gateway's
time at the ceiling, and nearly nothing with short waits. Release 0.6.0 refused much of what 0.7.0 holds, which may be part of the rise. We did not profile it.

`TCP_QUICKACK` could put the acknowledgement off until the kernel's timer. That saves a packet only if the next reply is prompt. On loopback the timer should run on the client's core, so a benchmark would show a gain that no real bank has. We did not build it.

A further 5 to 6% is waking the client's thread, which only loopback charges to the gateway.

The rest has no hot spot. With the peak's mix over HTTP/2, the kernel has 30%, copies 7%, and the allocator 5%, which [is now 2%](fetching-free-blocks.md). No other function has 2%, and no caller of a copy more than 0.5%.

| Idea | The most that it could save |
|---|---|
| Scan a JSON batch once, not twice | About 6% of a gateway that gets only such batches, or 1% of that bank |
| Faster hex, or another JSON library | Hex already uses AVX2, and is about 1% of a gateway. Finding the ends of strings is 1 to 6%. |
| Fewer response headers | Encoding them is 2% over HTTP/2, and each of the four has a use |
| Size a response exactly, so that none is copied | 1% |
| One thread for each gateway again | 2% of a bank at the ceiling. But the second thread is why status queries can use all cores. |
| [A profile-guided build](guided-build.md) | 2 to 6% in a prototype. Its counts name functions by hashes that change with the compiler and the dependencies, and Cargo needs a flag with their path. So plain `cargo build --release` could not stay right. It was timed later, and is a separate command. |

## The other features

`bench/machine.py operations` sent one request at a time to an idle bank on six cores, with its logs in memory. These are medians in ms, from one run that other work disturbed: a page that needs no signer took 3 ms.

| | 1 item | 5 | 1,000 | Their arithmetic on one core, by the engine's timings |
|---|--:|--:|--:|--:|
| Swap | 4.3 | 6.3 | 39 | 22 |
| Swap of locked coins | 6.9 | 6.2 | 40 | 26 |
| Melt | 4.7 | 4.3 | 17 | 6 |
| Mint | 5.8 | 5.6 | 27 | 17 |
| Restore, of 500 at most | 2.7 | 5.7 | 26 | 8 |
| JSON batch of one-coin swaps | 6.5 | 6.6 | 44 | 22 |
| Binary batch | 5.9 | 7.2 | 30 | 22 |
| Status of spent coins | 2.4 | 2.9 | 10 | 0 |
| Status of unspent coins | 3.3 | 2.8 | 8 | 0.7 |
| Receipts | 3.3 | 3.8 | 15 | 3 |

No large request takes more than 23 ms beyond its arithmetic. The worst gap is the merchant's, which [reached 3,100 sales a second](merchant-speed.md) of a wanted 5,000.

## A sale

| About so many % of the server | |
|---|--:|
| Curve arithmetic: checking proofs 8, marks and their keys 6, hashing and blinding 4, unblinding 2 | 20 |
| Serving HTTP | 15 |
| The wallet's planning and rows, without arithmetic | 20 |
| Checkpoints | 7 |
| Requests to the bank | 9 |
| Other time in the kernel, which we take for starting and waking threads | 8 |
| Of all those, the allocator | 12 |

Three changes bear on it: the allocator's prefetch, serials [without square roots](cheaper-arithmetic.md#squares-without-roots), and one look-up of a gateway's name in a second. The HTTP library looked the name up for every request, on a new thread,
even for an IP address. With a real name that was also a query to a name server.

| µs a sale, `fast` builds | Before | With the first two | With all three |
|---|---|---|---|
| In turns, on four cores | 1,875; 1,574 | 1,555; 1,579 | 1,388; 1,577 |
| At the same time, on the same four cores | 2,294; 2,018; 1,826 | 2,650; 2,228; 2,028 | 1,858; 1,982; 1,830 |

**That shows no certain gain:** the last column is 0.74 to 1.00 of the first, and the middle one is worse in three runs of five. The builds also differ by other changes to the wallet. Runs in which more sales shared a turn cost less, so we tried to make them share more.
One build had switches, and served 50 shops in overload, in turns:

| µs a sale | | Turns for a sale | Requests |
|---|---|---|---|
| As it is | 2,035; 1,893; 2,045; 1,916 | 0.25 to 0.28 | 0.34 to 0.40 |
| Turns 0.1 ms apart for each order under way, up to 16 ms | 1,975; 1,968; 2,188; 1,523 | 0.17 to 0.30 | 0.30 to 0.44 |
| Two requests at the bank, not six | 1,728; 2,110; 1,893; 1,585 | 0.39 to 0.47 | 0.22 to 0.28 |

The pace changed nothing, since an overloaded turn already takes longer. Fewer requests cost less in three runs, but the rate fell in two, by 15% and 45%. Neither was kept.

## What stands in the way

A gateway is 60% kernel over HTTP/1.1, and the rest is flat. So twice the status queries needs fewer packets, which only HTTP/2 or larger queries give.
A sale needs to cost 800 µs, and no part of it is over a fifth. The merchant was [later timed](speed-of-0.7.md#sales) as a release build on a quiet machine: `cargo bench -p tallow --bench sales` does that, and `--server` names another build to compare.
