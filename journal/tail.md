# Where the slowest 1% wait

## The problem

Release 0.1.0 cleared a million payments a second on 24 signing machines, with p99 of 53 to 262 ms and those machines half idle. We took that to mean
that the limit was waiting, not work: a payment waits for the slowest of several noisy machines. Five designs were proposed on that belief. We built a
tracer first.

Unless it says otherwise, a figure here is from three signing machines of 8 cores in zones 2 ms apart, with [the usual mix](past-measurements.md#three-signing-machines),
in runs of 10 or 12 s. There were three sets of AMD EPYC virtual machines, and only runs on one set are compared. They were slower than those of 0.1.0's
figures: that release had p99 of 78 and 283 ms at 200,000 a second, where it once had 31. The hosts stole about 1%, so stolen time does not show that.

## The tracer

| Option | Why not |
|---|---|
| Spans with ids and times, sent to a collector | Clocks must agree to well under a millisecond, and a list of payments with their times is what a blind bank should not keep. |
| A histogram for each hop, on each node | The slowest 1% of a hop are not the slowest 1% of payments. It cannot show that every hop was slow at once, which was the finding. |
| **Each reply says how long its node held the request. The gateway sums whole traces by band.** | |

The signer picks one task in sixteen by its id, so the others cost no look-up. At 40,000 a second on one machine the bank took 112.1, 111.4 and 112.9 µs a
payment with sampling, and 111.5, 111.0 and 113.5 without, by turns. Replies carry their four bytes either way.

Clocks are read once a turn, so the wait for a node's main thread falls into the hops on either side. That is also how to recognise it.

## What it found

Mean ms of the median payments, and of the slowest 1%, timed at the gateway. Verification was still a step of its own.

| One-coin payments a second | In all | Gateway's queue | To signer | Decode, verify, sign | Read | To leader | Commit |
|---|---|---|---|---|---|---|---|
| 120,000 | 18, 39 | 0, 0 | 1, 3 | 5, 11 | 3, 13 | 4, 6 | 4, 5 |
| 200,000 | 94, 192 | 1, 12 | 12, 19 | 49, 106 | 15, 29 | 13, 23 | 4, 4 |
| 200,000, two signers on each machine | 27, 67 | 0, 1 | 3, 10 | 9, 31 | 5, 13 | 5, 8 | 4, 4 |
| The same on another set, with sequencers of 2 cores | 28, 92 | 0, 0 | 3, 7 | 9, 16 | 4, 4 | 6, 28 | 7, 37 |

1. **The signer's main thread.** In the second row every hop that ends at the signer is long, and the commit is not. That thread was 85 to 91% busy, at over 11 µs a
   payment, while the computing threads idled and the machine was under two thirds used. A machine that is half idle can be full. Its profile was flat, and
   [less is done there now](cost-of-a-coin.md). After that, at 170,000, one signer a machine had p99 of 124, 63 and 63, and two had 50, 55 and 55.
2. **A leader on 2 cores** had 10 to 16% of its time stolen, and the loss followed the lead from machine to machine. We infer that the host charges a machine for carrying its packets.
3. **The first second.** A run goes from idle to its whole rate at once, and a gateway's window starts at 256 and doubles only while its signer has no queue. At 45,000
   wallet-shaped payments p99 was 63, 60 and 54, against 48, 47 and 48 for 0.1.0. Without the first 2 s it was 38, 38 and 39, against 49, 42 and 42. Starting at 1,024 gave
   49, 45 and 47 for the whole run. With one coin it only moved the wait into the signer: 90, 72 and 95. It also lets four times as much of a storm in at once, so it stays at 256.

We had expected stalled stores to lead. In a run of a minute, the slowest 1% spent 3 ms of their 48 waiting out a late one.

## The designs

The switches are in [experiments/tail](../experiments/tail/README.md). Its simulator trial stalls each of 12 stores for 18 to 72 ms, and every other machine for 10 to 40, every 5 s.

| Design | Simulated p99, six seeds | On machines, p99 | Outcome |
|---|---|---|---|
| As it was | 27 to 30 | 51, 44, 43 at 120,000 | |
| A second replica after a fixed 8 ms | 20 to 25, and 17 to 19 at 5 ms | 52, 55, 59 | Dropped |
| A read's wait counts from when its store fell silent | 24 to 27 | Not compared | **Kept** |
| No pace of writes | | 42, 45, 44, with a median 0 to 4 ms lower | Dropped |
| A write every 2 ms | | 53, 51, 50, with a median 4 to 6 ms higher | **Only with many busy links** |
| Only the machine's own signer | | 132 against 101 at 180,000, one run each | Dropped |
| No convoys | | 183 against 98 at 200,000, one run each | Dropped |

**Earlier copies.** A fixed limit won in the simulator, whose threads are idle. On machines the queue for reads all but vanished from the trace, and p99 still rose.
We believe that a signer took its own long turns for late stores, and copied reads just when its thread was fullest. The rule that was kept has no new constant,
and its limit rises with the store's usual waits.

**The pace.** A node with over 24 links wrote every 2 ms, and that step had never been confirmed. It is right for a leader: with 30 stand-ins for signers at 450,000 claims a
second, p99 was 42, 32 and 35 with no pace, 26, 38 and 25 at 1 ms, and 19, 25 and 23 at 2 ms. It is wrong for a signer, which in a large bank has a link from
every gateway thread that carries only pings. Now only busy links count. No bank large enough to show the difference has been run. Convoys make messages
fuller already, but they did not replace the pace at the leader.

**A few signers for each gateway.** A gateway already fills its own machine's signer first, and pings the others four times a second. Forbidding the overflow gained
nothing, and the one cost of the idle links that we found was the pace.

## The ledger

**A leader that only orders** would free its thread, and its link fills first. At 1,020,000 claims a second the leader takes in 86 MB/s and sends 159. On one set of machines
the ledger alone committed only 0.5 to 1.0 million of them, on disk or in memory, with BBR or CUBIC. The leader's sockets to both followers were full, and the thread that
carries its packets was 90% busy. A bare TCP stream there carried 53 to 133 MB/s, and all of a machine's streams 180 to 260. On another set those were 110 to 230, and 220 to 375.

| Bytes in and out of the busiest sequencer, for a claim | Bytes | At 3.4 million a second |
|---|--:|--:|
| Today | 239 | 810 MB/s |
| One follower relays to the other, and the feeds are spread perfectly | 207 | 700 |
| Keys of 16 bytes in place of 20 | 215 | 730 |
| Signers send claims to all three, and the leader sends only their order | 161 | 550 |

None fits these links, so none was built. The last is the one worth building if a bank ever needs it. Of a claim's 77 bytes, 32 are the spend id, which a receipt needs whole.
The [sharded rival](one-log.md) spreads its bytes over all its machines, and would reach the rate, but it never held 50 ms above 1.4 million. Several connections to
each follower would gain up to 45% here, by the bare streams, and [were deleted](replication-window.md) for good reason.

Offered 2,004,000 and 3,402,000 claims a second by six signers, it committed 1,570,000 and 1,390,000, with p99 of 289 and 584 ms. On better machines, release 0.2.0 committed 1,980,000 with p99 of 10 to 47 ms,
over four connections to each follower. The two have not been run side by side.

We did make followers cheaper. Two fifths of a follower's thread went on copying claims out of each entry, twice. It now reads them in place. With that and larger reads from sockets, one
machine that was offered 3.4 million a second committed 3.31, 2.70 and 3.28, against 2.94, 2.66 and 2.89 by turns. It was busy, and no run had p99 within 50 ms.

**Not mended:** in three runs of four at 1,020,000, p99 was 101 to 202 ms where it was otherwise 30, and the traffic suggests that the lead moved. We suspect the rule that leaves a
[slow leader](cheap-elections.md), since a ping waits behind appends on a full link. The benchmark keeps no log that would say.

## What we had wrong

- "The limit is the tail, not the work." It was work, on one thread.
- "Each added store makes it worse." In the simulator, four stores a zone had p99 of 27 to 29, and one had 20 to 29. That is true, and small.
- Two signers on a machine seemed at first to gain nothing. The tail had moved to a leader with too few cores, and only the trace showed that.
- We suspected BBR, and the allocator giving pages back. Changing either did nothing that we could see.
- The ledger's benchmark cried that stores were fed more than was committed. A claim that a deposed leader gives up on may still commit, and the check now allows for that many.
