# Where a starved bank lost its work

## The problem

After [the cuts](windows-and-lateness.md), floods hurt payments on slow signers, 13 of 140 simulated trials under load missed a bound, and nothing had been
measured on quiet machines. [docs/storms.md](../docs/storms.md) has today's figures. This is how we got there. Each figure here is one run, and the machines varied.

## Floods on slow signers

A whole bank had two cores and `--arithmetic library`. We built 0.2.0 with the library too, since it has no such flag, and the first comparison had been with its IFMA.

| Payments' p99, ms | Forgeries | Replays |
|---|--:|--:|
| 0.2.0 | 451, 750 | 1,778, 1,901 |
| Before | 4,751, 3,097 | 5,177, 3,572 |
| The gateway tells the signer who is a suspect | 2,703 | 2,359 |
| And bulk work has half of the threads | 729, 2,032 | 684, 362 |
| And batches of 16 outputs | 537, 922 | 705, 967 |
| And a window of 32 | 65, 350 | 774, 245 |
| **Told, and bulk work on the background threads** | 113 | 108 |

We had guessed that suspects' sharing the payments' lines was the cause, and that was half of it. The scheduler's counters showed the rest: each computing thread
ran 18% of the time and waited 80%, behind threads that were checking forgeries. No order within one signer could help, but a priority that the kernel knows about does.
It also replaced the signer's own turns between the classes.

Two more runs of the final build on that machine gave 59 and 62 ms beside forgeries, and 64 and 53 beside replays. **On two cores of another VM it did not help:** three runs gave 1,868 to 2,425 and
733 to 1,999, against 0.2.0's 1,012 to 1,819 and 1,409 to 2,638. We did not find out why. On five cores, two runs gave 53 and 69, and 14 and 17, against 0.2.0's 395 and 48, and 69 and 65.

Honest large swaps pay for it, since they now wait with the suspects. Beside replays on five cores they took 180 ms, against 0.2.0's 83. Bulk batches have since been cut to 64 outputs. On two cores they take 400 to 1,100 ms, against about 200.

## Stores that flee a busy sequencer

Simulated starved sequencers cleared 66 to 92% of their best, and 8 of 10 seeds failed. We had meant to have the leader report the length of its turns. First we counted bytes by sender and kind,
and claims were not the waste. Each store was sending up to 160 probes a second, and the sequencers were feeding each record twice.

A store left a source that was silent for 75 ms, and the next was as busy. The source that it left went on feeding it for two seconds.

| Step | Seeds that missed a bound |
|---|--:|
| Before | 8 of 10 |
| The limits follow the round trips of probes | 3 of 16 |
| A store tells a source that it has left, and "best" is measured as a slope | 5 of 24 |
| **The limits follow the source's own silences** | 6 of 40, and none of 40 on starved links |
| The third row, with windows that allow 180 ms, not 250 | 9 of 24 |
| The third row, with windows that back off by 5%, not 20 | 8 of 24 |
| The second row, with windows that allow 400 ms | 10 of 16 |

Probes are too sparse to see the longest silences, which is why their round trips were not enough. The leader's report was never built. A shorter bound on latency
is roughly what it would have done, and that was worse, since this leader is most efficient with large batches.

The starved disks had lost nothing. Their "best" was a count over 1.5 s of payments that clear 256 at a time, and came out above what the disk could write.

## What only real processes showed

`bench/starve.py` now shows that the starved part is the limit: the bank must clear under 40% of a load that it kept up with a moment before.

- **An outage's backlog drowned the next leader.** Late operations left their windows during an outage, but stayed at their signers. A starved leader then got 24,000 claims at once, was deposed, and
  so was the next. Nothing cleared for 13 s, and next to nothing until the load ended. They now go back to the gateway. That gave 85 and 62%, with pauses of 3 s.
- **Every leader was deposed.** Beside 60 busy loops a sequencer stalls for longer than the longest election time-out. Long silences that recur now raise it, and the pauses fell to about a second, in four runs of five.
- **A store's window allowed 100 ms,** and a starved store is scheduled less often than that. With the gateways' 250 ms its best went from 1,700 a second to over 3,000.
- **Our own load was lopsided.** A generator fills one HTTP/2 connection before the next, so with 4,096 streams one gateway had it all. That also showed that a queue can outgrow its room: each further
  connection is admitted up to its fair share, so eight that arrive in turn fill nearly three times the room. It was 7 s deep, and the log's disks and the links took over 4 s to recover. We changed the load, and that rule stands.
- **Signers beside 24 busy loops** clear 300 payments a second and wait 230 ms for each slice. They gave 45 and 78% at ten times. We took that for a test of the scheduler, and use 4 loops.

| Also tried | Result |
|---|---|
| A window steers by the least delay of a round trip, as CoDel does | Stores 83 and 100%, against 100 and 63. Signers 100 and 88, against 100 and 97. |
| A gateway discounts its own stalls from a signer's latency | Its windows stayed open, but starved gateways went only from 8 and 34% to 13 and 44. |
| A signer discounts the time of its running batch from the delay | Four runs gave 76 to 100%, and four without it 70 to 100. |

None was kept.

## The storms

On the [same layout](past-storms.md#the-retry-storms) as today's figures, 47% of the gateways' bytes went to signers on other machines, which were just as full.
[Earlier attempts](admission.md#a-zone-down-on-smaller-machines) had judged a farther signer by its own queue, but there the queue is in the network. So now a gateway whose payments are waiting says so to its nearest signers, and
they tell the others.

| Backlog cleared, s | Before | After |
|---|--:|--:|
| Partition, wallet-shaped | 39.2, at 73,000 a second | 35.8 to 37.2, at 85,000 |
| Operations moved to another signer meanwhile | 247,000 | 2,400 |
| Partition, one coin | 19.9 | 20.4 to 21.2 |
| Lost replies, 7 in and 6 out, over HTTP/1.1 | 24.0 | 22.5 |

The gain is modest, and **it has a price**. A signer is now fed through one window and not three, so each back-off can leave it idle. Beside busy loops, where a thread that sleeps loses its share,
starved signers cleared 92 to 100% in three runs without the rule, and 70 to 100% in four with it. We kept it for the real overload. Someone whose gateways and signers
share no machine may judge otherwise.

Ordinary traffic does not pay for the rule. At 20,000 a second on one VM, p99 was 23 to 30 ms with it and 25 to 32 without, in three runs each. But in another three the same
code gave **35 to 37 against 0.2.0's 18 to 23**, with equal medians, and we have not found the cause.

While it sheds, the wallet-shaped storm sends 85,000 requests a second that get a 503. Without them the bank did about 100,000, which would still take 30 s.

## What remains

- **A starved gateway collapses** when a burst brings 1,500 HTTP/2 connections. Its queues are empty and it sheds nothing, while requests wait unread in its sockets until they all time out. The lines in front of
  it serve connections in turn, and would have to refuse some.
- **A pause excuses the whole queue.** That is right after an outage, but under ten times the load each pause of a starved leader admits seconds of work, so it recovers late.
- **"Best" is not one number** beside busy loops. Starved stores and sequencers do several times more with large batches, and swing with the windows. A store's memtables also take in a burst that its disk could not keep up.
