# Holding requests instead of refusing them

## The problem

[Admission](admission.md) kept a gateway's queue short: 2 s of work, and 0.3 s once it had begun to refuse. That suits clients that go away when they are refused, and all our trials had
only those. Stock wallets send again at once. The backlog then only moves to the clients, and returns as tens of thousands of refusals a second. A refusal costs a gateway nearly as much as
an answer, since most of either is TLS and HTTP. Where gateways and signers share cores, refusals take the time that would have cleared them, and the bank stays collapsed
([tail-2](bugs/tail-2-refusals-keep-a-bank-collapsed.md)).

The short queue also needed a rule for each case in which a backlog is no overload: an outage, a pause of the gateway, a cold start, a distant signer, and clients that leave.

## The design

1. **Hold.** A lane keeps what fits its bytes and 30 s of work. Past that, the client that holds most gets a quick 503, and a batch gets one for all its swaps.
2. **New requests pass a backlog.** Once a request has waited 0.5 s, the backlog becomes *overdue*. Overdue work keeps a share, so that a flood cannot starve it.
3. **Overdue work does not slow new work.** It has a window of its own, of the same kind as every other, whose horizon is near the usual time at the signers.
4. **A refused client without credit is read in a twentieth of the thread,** for payments too. That was the rule for bulk work. Its own effect was not measured.

Gone are the shrinking room, the excused backlog, the judgement of a stall, the allowance for a pause, the cut of a first backlog and the line for an outage's backlog. They depended on each other, so they went in one change.

## The rivals

The simulator's signers clear about 955 payments a second. In `rude-clients`, gateways and signers share cores, a refusal costs a twentieth of a payment, 60% of the limit is offered, and the cores are four times as slow for 5 s.
In `lasting-overload`, three times the limit is offered for a minute, and three in ten of the clients that give up do so without a word. Each cell is one seed. "After" is p99 from 5 s after the overload; the usual is 34 to 43 ms in the first trial, and 25 in the second.
The [patch](../experiments/queues/README.md) has the rivals. The first row is of the commit before, and of another seed with the same case.

| Queue | Rude clients: 503s; longest wait; after | Clients that wait 1 s: % of the best received; after | Clients that wait 60 s | Floods, in the gateway's tests |
|---|---|---|---|---|
| Short, as before | **790,000; over 41 s; 33 s** | 99; 25 ms | Not run | Pass |
| CoDel | **196,000; 25 s; 13 s** | 100; 25 ms | 99; 27 ms | Refuses a burst and an outage's backlog |
| Long, in order | 0; 3.5 s; **600 ms** | **8**; 24 ms | 100; **4 s** | One test fails |
| Adaptive LIFO | 0; 11 s; **530 ms** | 92; **4 s** | 100; **4 s** | **A light client starves** |
| Rules 1 and 2 | 0; 6.6 s; **276 ms** | 96; **310 ms** | Not finished | Pass |
| **Rules 1 to 3** | 0; 10 s; 70 ms | 96; 39 ms | 100; 37 ms | Pass |

Short queues are best with clients that go away, and collapse with those that do not. A long one in order collapses with clients that give up, since each is served just as it leaves. Our LIFO took the last by turns, which is the
flood's, so one that took turns first would do better with floods.

**The price** is in the first column: those who are overdue wait about three times as long as they would in order. Rule 3 makes that worse, and drains a backlog more slowly. At 70% and after 10 s, where the bank has a tenth to spare, the longest wait was 45 s.
Under a lasting overload, some requests now wait until their client gives up, where they used to get a 503 at once.

## On real processes

`bench/rig/rig.py BUILD --rate RATE 1 2:kill=c-+front2 5:noise=50 5:noise=0 5 5`, with `fast` builds on 14 cores with IFMA, beside other work. The two fronts that are left were 86 to 96% busy before the noise, so there was little to spare.
The old build is the one before all of this release's work on speed, so it also has dearer status queries. Both had the same generator, which the old build's refusals filled.

| Payments a second | Build | 503s | Cleared a second, 5 to 10 s after | p99 in ms: before | 5 to 10 s after | 10 to 15 s after |
|---|---|--:|--:|--:|--:|--:|
| 3,000 | Old | 519,000 | 1,851 | 244 | 15,270 | 11,010 |
| | Old | 723,000 | 2,319 | 164 | 12,386 | 8,258 |
| | New, an earlier build of it | 13,000 | 3,562 | 268 | **10,093** | **6,193** |
| | New | 0 | 4,132 | 100 | **451** | 194 |
| 2,400 | Old | 697,000 | 1,987 | 281 | 12,452 | 8,061 |
| | New, while the host took a tenth | 0 | 3,140 | 305 | **5,439** | **5,407** |
| | New | 0 | 2,785 | 272 | 455 | 301 |

**No new run stayed collapsed, but only one of four had twice its usual p99 or better within 5 s.** The generator gives an attempt up after 10 s and sends it again, and it then counts as new. With so little to spare, that is a second overload.

`bench/starve.py` ran once for each row, with bursts of 6 s, on a machine so busy that its rates swung by half from second to second.

| Starved | Build | % of the best at 3 times | At 10 times | Recovery, s | Longest pause, s |
|---|---|--:|--:|--:|--:|
| Signers | Old | 100 | **80** | 1 | 0.0 |
| | New | 100 | **87** | 1 | 0.0 |
| Sequencers | Old | 100 | **18** | **Over 4** | **2.4** |
| | New | **87** | **55** | 1 | 0.9 |

So **90% is not shown on real processes,** and no overload of a minute was run there. In the simulator the 15 usual starved trials cleared 96 to 110%, on a build shortly before the last, and five more seeds cleared 98 to 104% on the last.

## What went wrong on the way

| Fault | Cause | Change | Its effect |
|---|---|---|---|
| p99 of 189 to 967 ms, 2 s after an overload | The overdue window took the least delay since the backlog formed for the usual one, and that was a full bank's | The usual time is learnt before, and rises by at most 1% in a tick | 189 to 55 ms with starved signers |
| New payments were refused after the overload | The bound in seconds counted the overdue, which they would have passed | A newcomer that would be served at once is admitted | 804 to 158 ms with starved disks |
| p99 was still near twice the usual | Most of a deserted backlog is for clients that have left | It goes only while the signers are quicker than usual | 119 to 67 ms with starved disks |
| A light client waited 409 ms beside a flood | Its requests were set aside with the flood's, and the flood's overdue had half of the turns | The next tick's work stays new, and the overdue get a third | 314 ms with the first, and under 100 with both |
| Rude clients got 92,000 503s | Status queries had an eighth, and their lane filled | They get a half, 64 MiB and 55 s | None, with the share alone raised to 1 |
| Batches of 64 cleared 87% | Setting aside split a batch, whose client left without the half that was served | A batch is not split | 94% |
| A storm's last payments waited for their clients' time-outs | On noisy hosts the overdue window stayed shut | A short backlog [may always use three quarters of the rate](bugs/load-10-the-storm-has-stragglers.md) | From 6 to 10 s down to 3 to 5 |
| Waiting queries could fill a thread, by reading | A client that waits with credit is spared | An overdue request, other than a payment, costs its client's credit | Not timed |

## What is left

- **Past the bounds, refusals can still take a shared core.** Rule 4 holds only clients that have no credit, so not a trusted proxy, nor a connection whose other payments clear. It takes about 26,000 waiting payments for each thread to get there.
- **It is not smaller.** The dispatcher has one file fewer, and as many lines and constants. Turns, shares, the limit for a full link and the HTTP server's lines each still have a test that needs them, and we did not try to remove them.
- [load-1](bugs/load-1-a-starved-gateway-collapses.md) is untouched: a starved gateway's backlog stands in its sockets, in front of this queue. [Later entries](targets-on-a-quiet-machine.md) measure all this on a quiet machine, and [try to remove each rule](fewer-flow-rules.md).
