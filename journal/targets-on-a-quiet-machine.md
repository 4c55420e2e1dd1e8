# The targets for faults, noise and overload, on a quiet machine

## The problem

Five targets had been measured piecemeal, at rates chosen by hand, and on a machine that ran builds beside them. Five zone faults gave waits of 500 to 630 ms there, and one collapse in three recovered in time.
Nobody could say whether that was the bank or the machine. [One script](../bench/rig/targets.py) now measures what two zones can clear, sets each load from that, and plays all five.

## The first run

It had an AMD EPYC VM of 32 cores **without IFMA** to itself, and a `fast` build with the old rule for [detours](detours.md) on the rig. Two rigs or four starved banks ran side by side, and its host was shared. Two zones cleared 6,338 and 6,628 payments a second.

| Case | Target | Each run |
|---|---|---|
| Five zone faults at 80%: the longest wait | 500 ms, and no 503 | 330 and 324 ms, and none |
| A zone down and 10% noise, at 75%: p99 | 98 ms | **139** and **132** |
| The same with no noise, from a second after the loss | 50 ms | **61** and **55** |
| p99 from 5 to 10 s after a collapse | As before it, which was 49 and 81 ms | 37 and 38 |

So the misses of the first and last rows were the busy machine's. There, the same bank at 6,000 a second still gave waits of seconds.

## A zone down, and noise

These runs had 4,750 payments a second, and `tallow trace` beside them.

| Change | p99 with no noise, ms | With 10% | Detours, thousands | Failovers |
|---|---|---|---|---|
| None | 42, 49 | 116, 123 | 70, 76 | 2,338, 2,603 |
| **Detours only to signers with time** | 44, 62 | 104, 120 | 26, 24 | 439, 477 |
| The same, with a factor of four for two | 55 | 99 | 11 | 461 |
| Today's rule, and the threads' room goes by the mean of 200 ms | 52 | 102 | 36 | 807 |
| That, and their least room is eight times as large | 57 | 121 | 39 | 973 |
| Today's rule, and no limit at the threads | 65 | 132 | 28 | 652 |

The rule for detours sends a third as many. Its gain in p99 is within the spread of two runs. We had guessed that a freeze shrinks the threads' room, which must then grow again just when there is a backlog. Neither change to that room gained.

**What stands in the way is the fronts' processor time.** A gateway and a signer share one core there. With no noise, the slowest 1% spent 9 to 33 ms waiting for the signer's thread to decode, and 6 to 12 to sign. With noise those were 28 to 41 and 18 to 32, against under 8 at the gateway's queue.
The target of 98 ms is 1.5 times a model with endless capacity. At 75% of the ceiling, and with a tenth of the time frozen, a sixth is spare, so the backlog of one freeze of 50 ms lasts a quarter of a second. Small batches also cost more for each payment than those that set the ceiling.

## Starved parts

In the first run each overload lasted 14 s. Only answers that clients received count.

| Starved | Best, payments a second | % of it at 3 times | At 10 times |
|---|--:|--:|--:|
| Links | 1,939 | 100 | 97 |
| Signers | 637 | **83** | 95 |
| Stores | 3,188 | **70** | **69** |
| Gateways | 2,635 | **66** | **63** |
| The log's disks | 3,805 | **85** | **44** |
| Stores' disks | 2,843 | 100 | **49** |
| Sequencers | 4,929 | No verdict: they were not enough of a limit | |

**No part seemed to recover, and that was the benchmark's fault twice over.** It counted an attempt against the second in which it failed, so a backlog's time-outs spoilt the ten seconds after an overload. And the steady load's overdue payments used up its streams.
It now judges the payments that fell due in each second, and the steady load has four times the streams.

**Stores and sequencers are short of room, and more room is not safe.** Each has a sixtieth of a core, and a starved sequencer used its 17 ms a second whether it cleared 300 payments or 2,000. So most of its time goes to each turn and message, and a payment takes about 250 ms
however few there are. That is the horizon, so rooms stop growing. Signers held about 250 payments and cleared 1,000 a second, where the benchmark's 1,536 in flight cleared 2,500. These tries were on a busy machine, one run each, with seconds that swung by a factor of five.

| Tried | Starved sequencers | Starved stores |
|---|---|---|
| A horizon of 500 or 600 ms | One of two runs stopped for 4 s. | About 450 a second, against 380 |
| 900 ms | Four elections, and nothing cleared in the last 6 s | |
| [A stage measures its own horizon](../experiments/flow-rules/README.md), up to 750 ms | It stopped for 3 s. | 1,240 a second, against 1,190 |

In the log that we read, a sequencer's links were closed because it did not answer in time. We take it that large batches make its turns longer than its peers will wait. None of these was kept. One run of four with today's horizon also stopped, for 4.5 s.

**The disks' best is not a rate that lasts.** The log's disk cleared 3,800 a second until about 32 MiB had been written, by our count, and about 1,700 from then on, overloaded or not. That is one segment. By reading, a log that is too young to have a trimmed segment to reuse then fills
its next one with zeros, which takes half of a disk of 1 MB/s. Stores' disks likewise gave their best early, and we suppose that merges then took their share. So those rows say little about flow control.

**Gateways** are [load-1](bugs/load-1-a-starved-gateway-collapses.md), and nothing new was tried. **Signers** did better at ten times than at three, and in another run worse, at 100 and 75%. We put that down to other work on the starved core's hyperthread, and did not show it.

## The last run

It was of aa4c359c, on a machine of the same kind, with this entry's changes and others to the signer and the curve. So no change's own gain shows. Two zones cleared 7,312 and 6,956 payments a second.

| Case | Target | Each run |
|---|---|---|
| Five zone faults at 80%: the longest wait | 500 ms, and no 503 | 287, 295 and 272 ms, and none |
| A zone down and 10% noise, at 75%: p99 | 98 ms | **116, 141** and **100**. Machines were frozen for up to 14% of the time. |
| The same with no noise | 50 ms | **56, 51** and 42. The busiest front was 95 to 98% busy. |
| p99 from 5 to 10 s after a collapse | 50 ms, or twice the 25 to 27 before it | 35, 28 and 29 |
| Starved signers, for a minute at 3 and at 10 times | 90%, and 5 s to recover | 99 and 100% of 1,733 a second; 1 s each |
| Starved links, the same | The same | 98 and **43%** of 1,969 a second; 1 s and **over 8** |

Starved gateways and stores did not finish their minutes in the time that we had, and the other parts were not run. Starved signers' best was nearly three times that of the first run, which we did not explain.

**A minute showed what 14 s had not.** At ten times their limit the links cleared all that they could for about 12 s, and then less and less, until nothing cleared for 8.5 s. [load-3](bugs/load-3-connections-outgrow-the-room.md#links-that-raise-each-others-limits) has the likely cause, and its fix.

## A request waited 55 s

The bound of 30 s was on the work in a queue. New requests pass a backlog, so what was admitted could wait until the 55 s that are meant for outages. A request that no signer has seen now gets its 503 after 30 s, and time in an outage does not count.
One that a signer has seen stays, since it may have committed.

## Warm starts

On many machines the first second of a run had a p99 of 328 to 614 ms. We found two cold states by reading, and each has a test. **Neither change was timed:** the rig's signers have one thread, and its first second is rarely slow.

- **Rooms.** A signer that had finished nothing took 25 payments, and three at its threads, however many threads it had. It then doubled with each commit. The least for payments and status queries now grows with the threads, so five threads take 10,000 payments a second at once.
  A room already outlasts an idle spell, since its clock stops.
- **Credit.** A proxy's new connection uses up its credit on a dozen requests, before the first is answered. A spent coin is refused sooner than a payment commits, and that one refusal made the whole connection a suspect, whose payments run on threads of low priority.
  It now takes two in a row. This fits the rig's first seconds, in which a few payments sometimes waited 220 to 340 ms, or got a 503 at a light load.

Memory that is touched for the first time, in the bank and in the generator, was not measured.
