# Admission

## The problem

After a partition heals, load triples, and it may be ten times what the bank can do. The bank should go on clearing at its best rate,
in flat memory, and be back to normal within 2 s of the load falling. Stock wallets pull the other way: most give up on an error and the
rest retry without pause, so waiting beats refusing while there is room. Capacity cannot be configured, because it changes tenfold with
the processor and fivefold with the shape of a payment.

## What all the designs share

Work is counted in coins and outputs. Each gateway thread keeps a window of work for each signer, which shrinks while the signer reports
more than 10 ms of queue, or payments take far longer than usual. The backlog therefore stands at the gateway, where cancelling is free.
Status, restore, large swaps and suspects have lanes of their own, with fixed shares while payments wait.

## Three policies

| Policy | Serves | Sheds |
|---|---|---|
| No window | Everything at once | Only when memory is full |
| Newest first | A standing queue's newest | The oldest, past two seconds of work |
| In order | The oldest | The newcomer, unparsed, past one second of work, falling to 0.3 s |

We built newest first believing that it would win: new requests stay quick whatever the backlog, so recovery should be instant, and a slow
503 should hold back wallets that retry without pause.

Each ran once on real processes, on 8-core AMD EPYC VMs, with a steady load of about half of capacity and a burst of 6 s
(`experiments/gateway`). "Cleared" is against a run on the same VM at just over capacity, which was 24,000 to 25,000 a second, or 3,400 with
starved signers. That run is noisy, hence figures over 100%.

| Offered | Policy | Cleared | Recovered after | Peak memory, MiB |
|---|---|--:|--:|--:|
| 2.6 times | No window | 22% | over 6 s | 831 |
| | Newest first | 75% | 4 s | 310 |
| | In order | 84% | 1 s | 220 |
| 9 times | No window | 7% | over 6 s | 894 |
| | Newest first | 79% | 4 s | 398 |
| | In order | 95% | 2 s | 421 |
| 2.6 times, starved signers | No window | 101% | over 6 s | 184 |
| | Newest first | 131% | 3 s | 139 |
| | In order | 114% | 1 s | 116 |
| 9 times, starved signers | Newest first | 96% | 4 s | 226 |
| | In order | 89% | 1 s | 131 |

The run without a window at the last load was lost: its coins were not ready in time.

Without a window the signers drown, miss their pings, and have their work moved to each other. Newest first did hold retries back: a burst
that made 300,000 requests a second against the quick 503 made 65,000 against it. With starved signers it also cleared more. But its recovery
was not instant. While the backlog lasts the signers are saturated, and a stack at full load has a long tail. In order won on recovery, and
it gives a plain promise: what is admitted is served.

## What went wrong on the way

**Newest first starved clients.** The first real run timed out while the load generator was fetching its coins. Clients that send again as
soon as they are answered keep a queue standing without ever overfilling it, so its bottom was never served and never shed. Every model test
had been open loop. The policy was compared with one turn in four given to the oldest, and the closed-loop test stays.

**Neither policy was the first bottleneck.** At ten times capacity both cleared about 3,000 payments a second, out of 21,000, though the
gateways had cores of their own. The scheduler has no priorities: with tens of thousands of requests ready, the task that talks to signers
waits behind all of them, and it sends only a window's worth at each turn. The server now reads at most 16 KiB from an HTTP/2
connection at a step, and gives at most 512 connections a step in each round. That alone brought back 20,000. The model tests cannot see
this, since their gateway takes no time.

**Forgers were judged too late.** A caller becomes a suspect after a few refusals, but a flood had 12,000 forgeries in the payment lane before
the first came back. Payments waited up to 1.7 s, and some were shed. The lane is now checked again when a request reaches the front: 0.5 s at
worst, and none shed. A forger who mixes in enough good swaps, or has endless addresses, is still not told apart. Only fees would stop that.
Judging by address later proved to hurt neighbours, and was replaced: see [one client](one-client.md).

**A cold gateway does not know its rate.** Letting it shed nothing until it had measured for 400 ms admitted four seconds of work at ten times
capacity. It now assumes a small bank's rate, believes a rise quickly and a fall slowly, and sheds nothing until the oldest has waited 100 ms.

**One size of room cannot do both jobs.** A second of work takes two to drain at half load, and we measured 3 s. Under lasting overload a long
queue refuses as many as a short one, so the room now falls to 0.3 s while shedding goes on. That in turn let the starting room grow. With one
second, a wallet-shaped storm that the bank cleared in time still drew 43,000 errors; with two it drew none.

**Starving signers with signals did not work.** Stopping them for 98% of every 20 ms gave a capacity that swung between 400 and 3,400. The
starved runs use the library's arithmetic instead, with three signers on one core, which gives about 1,300 payments a second each.

## Where the missing tenth went

With signing as the limit, the final policy cleared 91 to 100% of the best at three and nine times capacity. With signers, sequencers and stores on one
core it cleared 78 to 92% at three times and 82 to 100% at ten, in separate runs of 10 s. Three times being worse than ten made us suspect smaller
batches. A profile of each thread showed that the core was never idle, so no window was holding work back, and that the loss had three parts.

- **The host.** One binary at one load gave 14,800 to 24,000 a second on three like VMs, and the same curve arithmetic took from 19 to 25 µs a
  payment. We added a fixed loop on the bank's core as a gauge. It drifts by a third within a minute, and is up to 14% slower while the gateways and the
  generator are busy with retries. We take that for shared caches or physical cores, which a VM cannot see.
- **The stores' flushes.** The slow second is all three replicas writing out a memtable at once, about 0.4 s of the one core, and the merges and new log
  files add some more. It is part of every payment's cost, but a 10 s run either holds a flush or does not.
- **Smaller batches,** the first guess, are the least of it: sequencers cost about 1 µs more in 45.

So the measure was at fault more than the bank: it compared each run with the luckiest. Now the loads take turns within one run, and the best is a load
that fills the bank with so few requests in flight that none need be shed. Every such run, as a share of its best, at three and ten times:

| Code | As measured, % | Corrected by the gauge, % |
|---|---|---|
| As before | 93 and 91; 87 and 91 | 99 and 96; 89 and 94 |
| Aim for 30 ms of queue at a signer, not 10 | 86 and 84; 101 and 94 | 96 and 96; 99 and 98 |
| With a cheaper signer, and `guests.patch` | 93 and 84; 96 and 100; 86 and 89 | 101 and 90; 100 and 103; 92 and 95 |
| With the cheaper signer alone, which is what stays | 97 and 100; 85 and 90; 94 and 98; 92 and 91; 97 and 96 | 98 and 103; 96 and 97; 96 and 101; 98 and 94; 101 and 102 |

Three more runs were void, because a generator did not start; in the two that we looked into it gave up fetching its coins. Neither change of policy did better than the noise, so neither stayed.
The uncorrected figures are the ones that count, and one run of the last five misses 90%.

## The storm

Every run, on the bank described in [docs/storms.md](../docs/storms.md). Each cell is seconds from the heal until the backlog was cleared, and
until p99 stayed within 50 ms.

| Run | One coin | Wallet | One coin, zone down | Wallet, zone down |
|---|--:|--:|--:|--:|
| Six load VMs | 24.0, never | 25.5, never | 33.5, never | |
| Twelve load VMs | 16.0, never | 16.3, 16 | 18.0, 20 | 29.3, never |
| Two seconds of room; one bank VM replaced | 16.0, 22 | 16.2, 13 | 23.5, 17 | 35.2, never |
| A signer on the same machine preferred | 15.9, 5 | 15.8, 15 | 21.2, 16 | 35.5, never |

In the first row one load VM lost packets, and its two generators alone took longer than 17.3 s. It was replaced and the load spread thinner. In
the second, the host was taking a third of one bank VM's CPU time, and p99 hovered between 46 and 65 ms. In the third, one lone second at 72 ms
put the 22 there.

With a zone down the wallet-shaped storm missed by far. The six remaining gateway VMs were 30% idle, and the process that carries each VM's packets
was at its limit. We guessed that traffic to signers on other machines was the cause, and made gateways prefer their own machine's. That did nothing.

### A zone down, on smaller machines

Next we cut the same cores into 24 gateway VMs of three cores, so that sixteen such processes were left instead of six. That brought the one-coin
storm to 16.9 s. For the wallet-shaped one we tried, once each:

| Tried | Backlog cleared | Cleared a second, mid-storm | 503s |
|---|--:|--:|--:|
| Small machines | 40.8 s | 68,000 | 2.3 million |
| Two stores in each zone, newer code, and another zone down | 35.1 s | 80,000 to 90,000 | 1.8 million |
| Guests give way, and a small crowd keeps its room (`guests.patch`) | 39.2 s | 60,000 to 80,000 | 2.2 million |
| Never use another machine's signer; ten seconds of room; longer queues at signers (`never-spill.patch`) | 27.5 s | 110,000 to 125,000 | 0.3 million, and 50,000 timeouts |

One more run of the last was void, because most generators were not ready in time.

Counting packets showed two kinds of waste. Preferring the nearest signer does nothing in a full bank: every window is full, so each gateway spills
to all the others while they spill to it, and about a quarter of a VM's packets were between the bank's own machines. And a 503 costs the network the
whole request. As soon as new payments stopped and the shedding with them, the second run went from 92,000 a second to 107,000.

The third design attacked both. A gateway aimed for a quarter of the usual queue at any signer but its nearest, and stayed away from one that others
had filled; and the room shrank only while more were turned away than let in. It worked against model signers and not on the VMs. There the queue stood in
the network and the scheduler, signers often reported no delay, and guests kept coming. More were shed than admitted, so the room shrank as before.

The fourth is not a policy that could ship, since a slow machine keeps all of its clients waiting, hence the timeouts. It shows what there is to gain, and
that is not enough: the VMs were 90% busy at just about the rate that the target needs as a mean, and the first five seconds go on handshakes. Of a VM's three
cores the signer had 1.0, the gateway 0.45, the packet process 0.5 and the host 0.3. We kept the policy as it was. On a network that costs less the
48 cores may well do, but we have not shown it. Shedding does cost goodput when the network is the limit, and a 503 that is held back for a second or
two is the next thing that we would try.
